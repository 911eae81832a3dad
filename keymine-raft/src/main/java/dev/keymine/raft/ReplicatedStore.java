package dev.keymine.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.LocalFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.Leadership;
import dev.keymine.raft.model.RejoinWait;
import dev.keymine.raft.model.ReplicatedState;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.ElectionTimeout;
import dev.keymine.raft.peer.ForcedRejoin;
import dev.keymine.raft.peer.IncarnationLog;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import dev.keymine.raft.peer.PeerClient;
import dev.keymine.raft.peer.RejoinGuard;
import dev.keymine.raft.ratis.DivergenceCheck;
import dev.keymine.raft.ratis.LeaderStorageMonitor;
import dev.keymine.raft.ratis.RaftMember;
import dev.keymine.raft.ratis.RaftReceiver;
import dev.keymine.raft.ratis.RaftSender;
import dev.keymine.raft.ratis.RatisServers;
import dev.keymine.raft.ratis.RatisStateMachine;
import dev.keymine.raft.ratis.StorageRecovery;
import dev.keymine.raft.ratis.TermLock;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * One member of a replicated state machine on Apache Ratis. Members talk over the node's {@link
 * Transport}, with its addresses and authentication. A member starts in the same way whether its
 * directory is current, old, damaged or empty, and whether or not the cluster is new.
 */
public final class ReplicatedStore implements AutoCloseable {
  private static final Logger LOGGER = Logger.getLogger(ReplicatedStore.class.getName());

  /** Ratis has no notification for every change of term or role. */
  private static final Duration LEADERSHIP_POLL_INTERVAL = Duration.ofMillis(50);

  private final StoreConfig config;
  private final StateDirectory directory;
  private final RejoinGuard guard;
  private final RaftReceiver receiver;
  private final ForcedRejoin forcedRejoin;
  private final RaftMember member;
  private final ReplicatedFiles files;
  private final MemberSynchronizer synchronizer;
  private final Thread synchronizerThread;
  private final Thread leadershipThread;
  private final ElectionTimeout electionTimeout = new ElectionTimeout(System::nanoTime);
  private final Semaphore leadershipChanges = new Semaphore(0);
  private final CompletableFuture<KeymineException> failure = new CompletableFuture<>();

  private ReplicatedStore(
      StoreConfig config,
      StateDirectory directory,
      ReplicatedState state,
      Transport transport,
      RequestRouter router,
      Consumer<Leadership> listener)
      throws IOException {
    this.config = config;
    this.directory = directory;
    directory.acquireLock();
    new StorageRecovery(config, directory).recoverStorage();
    IncarnationLog incarnations = new IncarnationLog(config.memberId());
    PeerClient peers = new PeerClient(config, transport, incarnations, electionTimeout, directory);
    guard = new RejoinGuard(config, peers, incarnations, directory, failure::complete);
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            state,
            directory,
            leadershipChanges::release,
            cause ->
                failure.complete(
                    cause instanceof KeymineException known
                        ? known
                        : DurableFiles.classifyFailure(config.directory(), cause)));
    TermLock termLock = new TermLock();
    member =
        new RaftMember(
            config,
            RatisServers.start(
                config,
                directory,
                stateMachine,
                new RaftSender(peers, incarnations, guard, directory),
                electionTimeout,
                termLock),
            directory,
            peers);
    LocalFiles localFiles;
    try {
      localFiles =
          new LocalFiles(
              directory.getFilesRoot(),
              directory.prepareOwnedFilesRoot(),
              config.reservedDiskBytes());
    } catch (IOException e) {
      member.close();
      throw e;
    }
    FileDownloader downloader = new FileDownloader(config, localFiles, peers);
    files = new ReplicatedFiles(config, member, stateMachine, peers, localFiles, downloader);
    files.registerHandlers(router);
    DivergenceCheck divergenceCheck = new DivergenceCheck(member, failure::complete);
    receiver =
        new RaftReceiver(member, incarnations, guard, directory, divergenceCheck, peers, termLock);
    receiver.registerHandlers(router);
    forcedRejoin = new ForcedRejoin(config, peers, guard, receiver::getLocalStatus);
    var parts =
        new MemberSynchronizer.Parts(
            directory,
            member,
            stateMachine,
            guard,
            peers,
            files,
            localFiles,
            downloader,
            new LeaderStorageMonitor(member),
            receiver,
            divergenceCheck);
    Thread.Builder threads = Thread.ofPlatform().daemon();
    synchronizer = new MemberSynchronizer(config.memberId(), parts);
    synchronizerThread = threads.name("raft-synchronizer").unstarted(synchronizer);
    leadershipThread = threads.name("raft-leadership").unstarted(() -> watchLeadership(listener));
  }

  /**
   * Loads the local state and registers the member's handlers, without waiting for other members.
   *
   * @param listener is called on one thread, in order, whenever {@link #getLeadership} has changed;
   *     it may submit commands
   */
  public static ReplicatedStore start(
      StoreConfig config,
      ReplicatedState state,
      Transport transport,
      RequestRouter router,
      Consumer<Leadership> listener) {
    try {
      StateDirectory directory = new StateDirectory(config);
      ReplicatedStore store;
      try {
        store = new ReplicatedStore(config, directory, state, transport, router, listener);
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
      store.synchronizerThread.start();
      store.leadershipThread.start();
      return store;
    } catch (IOException | CompletionException e) {
      throw DurableFiles.classifyFailure(config.directory(), e);
    }
  }

  /**
   * Commits {@code command} on a majority, applies it, and returns the state machine's reply.
   *
   * @throws KeymineException {@code UNAVAILABLE} if this member is not the leader or stops being
   *     it, in which case the command may still be applied, at most once; {@code LIMIT_EXCEEDED}
   *     above {@link StoreConfig#MAX_COMMAND_BYTES}; or what the state machine threw
   */
  public byte[] submit(byte[] command) {
    return submit(member.requireLeadership(), command);
  }

  /**
   * Like {@link #submit(byte[])}, but {@code command} takes effect only if appended in {@code
   * term}.
   */
  public byte[] submit(long term, byte[] command) {
    return member.awaitOutcome(term, member.appendCommand(term, command));
  }

  /**
   * Returns once the local state reflects every command that any member acknowledged before this
   * call.
   *
   * @return the term in which a majority confirmed this member as the leader
   * @throws KeymineException {@code UNAVAILABLE} if this member is not the confirmed leader
   */
  public long awaitReadBarrier() {
    return member.awaitReadBarrier();
  }

  /**
   * Returns once the local log has synced the entries that it has now, or the member has stopped.
   */
  public void awaitLogSync() {
    member.awaitLogSync();
  }

  public Leadership getLeadership() {
    return member.getLeadership();
  }

  /**
   * Returns the identity that is new after each restore and forced rejoin. Only a member that takes
   * part in Raft has it.
   */
  public ClusterIdentity getClusterIdentity() {
    ClusterIdentity cluster = directory.getIdentity().cluster();
    if (cluster == null) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "Coordinator " + config.memberId() + " has no cluster id yet");
    }
    return cluster;
  }

  /** See {@link RaftMember#isLeaderSilent}. */
  public boolean isLeaderSilent() {
    return member.isLeaderSilent();
  }

  /** Returns whether this member has all commands and files that were committed when it started. */
  public boolean isJoined() {
    return guard.getPhase() == RejoinPhase.JOINED;
  }

  /** Returns why this member takes no part in elections, or null if it does. */
  public @Nullable RejoinWait findRejoinWait() {
    return guard.findWait();
  }

  /** Returns the ids of the files that this member needs to join, and has failed to copy. */
  public List<String> listAwaitedFileIds() {
    return isJoined() ? List.of() : synchronizer.listUncopiedIds();
  }

  /**
   * Ends the wait of every member that is rejoining. Commands that only {@code excludedIds} or
   * damaged disks had are lost, and the members continue under a new {@link ClusterIdentity}.
   *
   * @param excludedIds exactly the members that do not answer
   * @return the ids of the members that were rejoining
   * @throws KeymineException {@code CONFLICT} if no member is rejoining, if no majority answers, or
   *     if {@code excludedIds} are not the others
   */
  public List<String> forceRejoin(Collection<String> excludedIds) {
    return forceRejoin(excludedIds, /* hasLostCommits= */ false);
  }

  /**
   * With {@code hasLostCommits}, which a record outside the members has shown, no member needs to
   * be rejoining.
   */
  public List<String> forceRejoin(Collection<String> excludedIds, boolean hasLostCommits) {
    return forcedRejoin.forceRejoin(excludedIds, hasLostCommits);
  }

  /**
   * Throws {@code STATE_LOST} if the directory was emptied, deleted or replaced. An I/O error
   * proves none of these, and is ignored.
   */
  public void checkDirectoryOwnership() {
    try {
      directory.checkOwnership();
    } catch (IOException e) {
      LOGGER.log(Level.FINE, "Cannot check the lock of " + config.directory(), e);
    }
  }

  /** Returns the ids of the other members. */
  public List<String> getPeerIds() {
    return config.getPeerIds();
  }

  public ReplicatedFiles getFiles() {
    return files;
  }

  /**
   * Completes when this member has stopped for good, typically because its log cannot be written.
   */
  public CompletableFuture<KeymineException> getFailure() {
    return failure.copy();
  }

  private void watchLeadership(Consumer<Leadership> listener) {
    Leadership reported = null;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        Leadership current = member.getLeadership();
        if (!current.equals(reported)) {
          reported = current;
          notifyListener(listener, current);
        }
        if (!member.isAlive() && !Thread.currentThread().isInterrupted()) {
          failure.complete(
              new KeymineException(
                  ErrorCode.INTERNAL, "The Raft server of " + config.memberId() + " has stopped"));
        }
        long waitStartNanos = System.nanoTime();
        var _ =
            leadershipChanges.tryAcquire(
                LEADERSHIP_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        electionTimeout.recordDelay(waitStartNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void notifyListener(Consumer<Leadership> listener, Leadership leadership) {
    if (leadership.isLeader()) {
      LOGGER.info(
          "Coordinator " + config.memberId() + " is the leader of term " + leadership.term());
    }
    try {
      listener.accept(leadership);
    } catch (RuntimeException e) {
      LOGGER.log(Level.WARNING, "Leadership listener failed for " + leadership, e);
    }
  }

  @Override
  public void close() {
    leadershipThread.interrupt();
    synchronizerThread.interrupt();
    try (StateDirectory _ = directory;
        RaftMember _ = member) {
      receiver.stop();
      synchronizerThread.join();
    } catch (IOException e) {
      throw DurableFiles.classifyFailure(config.directory(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
