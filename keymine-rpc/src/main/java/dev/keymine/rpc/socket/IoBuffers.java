package dev.keymine.rpc.socket;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The buffers that all connections of one event loop share. Only its thread uses them. */
final class IoBuffers {
  static final int BYTES = 256 << 10;

  /** Leaves room in the plaintext buffer for the record that the previous read began. */
  static final int MAX_TLS_READ_BYTES = BYTES - 3 * TlsSession.MAX_RECORD_BYTES;

  private final Deque<NativeBuffer> pool = new ArrayDeque<>();
  private @Nullable ByteBuffer plaintext;
  private @Nullable ByteBuffer ciphertext;

  /** Memory that the kernel reads and writes without a further copy. */
  record NativeBuffer(Arena arena, ByteBuffer bytes) {}

  @SuppressWarnings("MustBeClosedChecker") // trimPool closes the arena.
  NativeBuffer acquireBuffer() {
    NativeBuffer buffer = pool.pollLast();
    if (buffer != null) {
      buffer.bytes().clear();
      return buffer;
    }
    Arena arena = Arena.ofConfined();
    return new NativeBuffer(arena, arena.allocate(BYTES).asByteBuffer());
  }

  void releaseBuffer(NativeBuffer buffer) {
    pool.addLast(buffer);
  }

  /** Frees all but {@code retainedCount} of the unused buffers. */
  void trimPool(int retainedCount) {
    while (pool.size() > retainedCount) {
      pool.removeFirst().arena().close();
    }
  }

  /** Returns a cleared heap buffer whose content fits a native buffer once it is encrypted. */
  ByteBuffer getPlaintextBuffer() {
    if (plaintext == null) {
      plaintext = ByteBuffer.allocate(BYTES - TlsSession.MAX_PLAINTEXT_BYTES);
    }
    return plaintext.clear();
  }

  /** Returns a cleared heap buffer of the size of a native one. */
  ByteBuffer getCiphertextBuffer() {
    if (ciphertext == null) {
      ciphertext = ByteBuffer.allocate(BYTES);
    }
    return ciphertext.clear();
  }
}
