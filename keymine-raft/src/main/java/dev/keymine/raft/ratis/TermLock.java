package dev.keymine.raft.ratis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.ratis.util.IOUtils;

/**
 * Shared by the requests of one leader's term, or by votes. Ratis checks a request's term under its
 * own lock, but changes the log after releasing it. A vote in between would ignore an entry that is
 * then acknowledged, and a later leader could commit an entry that is then truncated.
 */
public final class TermLock {
  /** Held for votes. No leader has this term. */
  static final long VOTE_TERM = -1;

  /** A request that runs under the lock. */
  interface Handler<R> {
    R handleRequest() throws IOException;
  }

  @GuardedBy("this")
  private long heldTerm;

  @GuardedBy("this")
  private int holderCount;

  <R> R runInTerm(long term, Handler<R> handler) throws IOException {
    acquire(term);
    try {
      return handler.handleRequest();
    } finally {
      release();
    }
  }

  /** Waits until no request is in progress, or the thread is interrupted. */
  synchronized void awaitRelease() {
    try {
      while (holderCount > 0) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void acquire(long term) throws InterruptedIOException {
    try {
      while (holderCount > 0 && term != heldTerm) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException("A request of term " + term + " was interrupted", e);
    }
    heldTerm = term;
    holderCount++;
  }

  private synchronized void release() {
    if (--holderCount == 0) {
      notifyAll();
    }
  }
}
