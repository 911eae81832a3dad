package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Credentials that a browser stores instead of a user's token. Each coordinator is an origin whose
 * storage no other can clear, so a session ends with the leader's term.
 */
final class PageSessions {
  static final Duration IDLE_TIMEOUT = Duration.ofHours(8);
  static final Duration MAX_LIFETIME = Duration.ofHours(24);
  static final int MAX_SESSION_COUNT_PER_USER = 32;

  private static final String CREDENTIAL_PREFIX = "session.";

  /** {@code parentHash} is that of the session that opened this one, or null for a token. */
  private record Session(
      String token, long term, long signInNanos, long lastUseNanos, @Nullable String parentHash) {}

  private final LongSupplier getLeaderTerm;
  private final LongSupplier getTimeNanos;

  /** From the least to the most recently used. */
  private final Map<String, Session> sessionsByHash = new LinkedHashMap<>();

  /** {@code getLeaderTerm} throws unless this coordinator is the leader. */
  PageSessions(LongSupplier getLeaderTerm, LongSupplier getTimeNanos) {
    this.getLeaderTerm = getLeaderTerm;
    this.getTimeNanos = getTimeNanos;
  }

  /**
   * Returns a new credential with the rights of {@code callerCredential}. If that is a session, the
   * new one does not outlive it.
   */
  String openSession(String callerCredential) {
    long nowNanos = getTimeNanos.getAsLong();
    Session parent =
        callerCredential.startsWith(CREDENTIAL_PREFIX) ? getSession(callerCredential) : null;
    Session session =
        parent == null
            ? new Session(callerCredential, getLeaderTerm.getAsLong(), nowNanos, nowNanos, null)
            : new Session(
                parent.token,
                parent.term,
                parent.signInNanos,
                nowNanos,
                Identifiers.hashToken(callerCredential));
    String credential = CREDENTIAL_PREFIX + Identifiers.generateToken();
    synchronized (this) {
      sessionsByHash.values().removeIf(this::isExpired);
      List<Session> ownSessions =
          sessionsByHash.values().stream()
              .filter(other -> other.token.equals(session.token))
              .toList();
      if (ownSessions.size() >= MAX_SESSION_COUNT_PER_USER) {
        sessionsByHash.values().remove(ownSessions.getFirst());
      }
      sessionsByHash.put(Identifiers.hashToken(credential), session);
    }
    return credential;
  }

  synchronized void closeSession(String credential) {
    sessionsByHash.remove(Identifiers.hashToken(credential));
  }

  /**
   * Returns the token of a session, or {@code credential} if that is a token. A follower refuses a
   * session that it does not know, since no other coordinator knows it either.
   */
  String resolveToken(String credential) {
    return credential.startsWith(CREDENTIAL_PREFIX) ? getSession(credential).token : credential;
  }

  private Session getSession(String credential) {
    Session session = renewSession(Identifiers.hashToken(credential));
    if (session == null || session.term != getLeaderTerm.getAsLong()) {
      throw new KeymineException(ErrorCode.UNAUTHENTICATED, "The session has ended; sign in again");
    }
    return session;
  }

  private synchronized @Nullable Session renewSession(String hash) {
    Session session = sessionsByHash.remove(hash);
    if (session == null || isExpired(session)) {
      return null;
    }
    sessionsByHash.put(
        hash,
        new Session(
            session.token,
            session.term,
            session.signInNanos,
            getTimeNanos.getAsLong(),
            session.parentHash));
    return session;
  }

  private synchronized boolean isExpired(Session session) {
    if (session.parentHash != null) {
      Session parent = sessionsByHash.get(session.parentHash);
      if (parent == null || isExpired(parent)) {
        return true;
      }
    }
    long nowNanos = getTimeNanos.getAsLong();
    return nowNanos - session.lastUseNanos > IDLE_TIMEOUT.toNanos()
        || nowNanos - session.signInNanos > MAX_LIFETIME.toNanos();
  }
}
