package dev.keymine.rpc.codec;

import java.util.List;

/**
 * A request or a reply, ready for framing. The first segment is the body. The others are the
 * message's large arrays themselves, not copies.
 */
public record EncodedMessage(List<Segment> segments) {
  public static final int MAX_BYTES = 1 << 30;

  /** Smaller arrays are copied into the body. */
  public static final int MIN_ATTACHMENT_BYTES = 2048;

  public long getByteCount() {
    long byteCount = 0;
    for (Segment segment : segments) {
      byteCount += segment.getByteCount();
    }
    return byteCount;
  }
}
