package dev.keymine.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PageSessionsTest {
  private long term = 1;
  private long timeNanos;
  private final PageSessions sessions = new PageSessions(() -> term, () -> timeNanos);
  private final String credential = sessions.openSession("ana");

  @Test
  void endsASessionOnSignOut() {
    assertThat(sessions.resolveToken(credential)).isEqualTo("ana");
    sessions.closeSession(credential);
    assertEnded();
  }

  @Test
  void endsTheSessionsThatAClosedSessionOpened() {
    String child = sessions.openSession(credential);
    String grandchild = sessions.openSession(child);
    String otherSignIn = sessions.openSession("ana");
    sessions.closeSession(sessions.openSession(credential));
    assertThat(sessions.resolveToken(grandchild)).isEqualTo("ana");

    sessions.closeSession(credential);

    assertThatThrownBy(() -> sessions.resolveToken(grandchild)).hasMessageContaining("has ended");
    assertThatThrownBy(() -> sessions.resolveToken(child)).hasMessageContaining("has ended");
    assertThat(sessions.resolveToken(otherSignIn)).isEqualTo("ana");
  }

  @Test
  void endsASessionWithTheTerm() {
    term++;
    assertEnded();
  }

  @Test
  void endsAnIdleSession() {
    timeNanos += PageSessions.IDLE_TIMEOUT.toNanos() + 1;
    assertEnded();
  }

  @Test
  void endsABusySessionAndThoseItOpenedAtItsLifetime() {
    while (timeNanos < PageSessions.MAX_LIFETIME.toNanos()) {
      timeNanos += PageSessions.IDLE_TIMEOUT.toNanos();
      assertThat(sessions.resolveToken(credential)).isEqualTo("ana");
    }
    String derivedCredential = sessions.openSession(credential);
    assertThat(sessions.resolveToken(derivedCredential)).isEqualTo("ana");
    timeNanos++;
    assertEnded();
    assertThatThrownBy(() -> sessions.resolveToken(derivedCredential))
        .hasMessageContaining("has ended");
  }

  @Test
  void evictsOnlySessionsOfTheSameUser() {
    String otherCredential = sessions.openSession("ben");
    for (int i = 0; i <= PageSessions.MAX_SESSION_COUNT_PER_USER; i++) {
      var _ = sessions.openSession("ana");
    }
    assertEnded();
    assertThat(sessions.resolveToken(otherCredential)).isEqualTo("ben");
  }

  private void assertEnded() {
    assertThatThrownBy(() -> sessions.resolveToken(credential)).hasMessageContaining("has ended");
  }
}
