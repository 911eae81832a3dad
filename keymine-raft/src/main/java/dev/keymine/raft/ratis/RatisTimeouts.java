package dev.keymine.raft.ratis;

import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.ElectionTimeout;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/** Makes a Ratis server follow an {@link ElectionTimeout}. See journal/raft-transport.md. */
final class RatisTimeouts implements DivisionProperties {
  private static final Duration MIN_FIRST_ELECTION_TIMEOUT = Duration.ofMillis(150);
  private static final Duration MAX_FIRST_ELECTION_TIMEOUT = Duration.ofMillis(400);
  private static final Duration SINGLE_MEMBER_ELECTION_TIMEOUT = Duration.ofMillis(5);
  private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

  /**
   * A leader that stepped down may have the only electable log; by default it abstains for 10 s.
   */
  private static final Duration STEP_DOWN_WAIT_TIME = Duration.ofMillis(1500);

  private final RaftServer.Division division;
  private final DivisionProperties defaults;
  private final ElectionTimeout timeout;
  private final TermLock termLock;

  private RatisTimeouts(RaftServer.Division division, ElectionTimeout timeout, TermLock termLock) {
    this.termLock = termLock;
    this.division = division;
    this.timeout = timeout;
    defaults = division.properties();
  }

  /** Returns the properties of a server that {@link #installTimeouts} is then applied to. */
  static RaftProperties createProperties(
      StoreConfig config, ElectionTimeout timeout, TermLock termLock) {
    boolean isSingleMember = config.memberIds().size() == 1;
    RaftProperties properties =
        new RaftProperties() {
          // Ratis reads this key before each election, until it has seen a leader.
          @Override
          public String getTrimmed(String name) {
            if (!name.equals(RaftServerConfigKeys.Rpc.FIRST_ELECTION_TIMEOUT_MAX_KEY)) {
              return super.getTrimmed(name);
            }
            delayElectionTimer(termLock);
            Duration maximum =
                isSingleMember ? SINGLE_MEMBER_ELECTION_TIMEOUT : getMaxFirstTimeout(timeout);
            return maximum.toMillis() + "ms";
          }
        };
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toRatis(ElectionTimeout.BASE_TIMEOUT));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toRatis(getMaxTimeout(timeout)));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties,
        toRatis(isSingleMember ? SINGLE_MEMBER_ELECTION_TIMEOUT : MIN_FIRST_ELECTION_TIMEOUT));
    // Also the pause after which a leader steps down, although its followers may have paused too.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toRatis(NO_TIMEOUT));
    // By default a pause of 60 s closes the server, and leaves the process running without it.
    RaftServerConfigKeys.setCloseThreshold(properties, toRatis(NO_TIMEOUT));
    return properties;
  }

  /** Replaces two fields of a server that has not started. Ratis has no setter for either. */
  static void installTimeouts(
      RaftServer.Division division, ElectionTimeout timeout, TermLock termLock) {
    setField(division, "divisionProperties", new RatisTimeouts(division, timeout, termLock));
    setField(division, "leaderStepDownWaitTime", toRatis(STEP_DOWN_WAIT_TIME));
  }

  @Override
  public TimeDuration minRpcTimeout() {
    delayElectionTimer(termLock);
    // A leader sends heartbeats at half of this, and its followers may have the base timeout.
    return toRatis(
        division.getInfo().isLeader()
            ? ElectionTimeout.BASE_TIMEOUT
            : timeout.scaleTimeout(ElectionTimeout.BASE_TIMEOUT));
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    return toRatis(getMaxTimeout(timeout));
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return defaults.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return defaults.rpcSlownessTimeout();
  }

  /**
   * Starts a follower's election timer only after the requests in progress. One that has ended a
   * candidacy returns once the thread of that election has. That thread does not take the server's
   * lock, and would otherwise raise the term of the next election, or end it as won.
   */
  private static void delayElectionTimer(TermLock termLock) {
    if (Thread.currentThread().getClass().getSimpleName().equals("FollowerState")) {
      termLock.awaitRelease();
    }
  }

  private static Duration getMaxTimeout(ElectionTimeout timeout) {
    return timeout.scaleTimeout(ElectionTimeout.BASE_TIMEOUT.multipliedBy(2));
  }

  /** Grows by as much as the timeout of later elections has. */
  private static Duration getMaxFirstTimeout(ElectionTimeout timeout) {
    return MAX_FIRST_ELECTION_TIMEOUT
        .plus(getMaxTimeout(timeout))
        .minus(ElectionTimeout.BASE_TIMEOUT.multipliedBy(2));
  }

  private static void setField(RaftServer.Division division, String name, Object value) {
    try {
      Field field = division.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(division, value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("This version of Ratis has no field " + name, e);
    }
  }

  private static TimeDuration toRatis(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
