package dev.keymine.rpc.codec;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;

/**
 * Reads what {@link MessageWriter} wrote. A length is checked before memory is allocated for it.
 */
final class MessageReader {
  private static final int MAX_DEPTH = 64;

  private final Iterator<Segment> segments;
  private final ByteBuffer body;
  private final int minAttachmentBytes;
  private int depth;

  MessageReader(EncodedMessage message) {
    this(message, EncodedMessage.MIN_ATTACHMENT_BYTES);
  }

  MessageReader(EncodedMessage message, int minAttachmentBytes) {
    this.minAttachmentBytes = minAttachmentBytes;
    segments = message.segments().iterator();
    body = segments.next().memory().asByteBuffer();
  }

  ByteBuffer getBody() {
    return body;
  }

  boolean readBoolean() {
    return body.get() != 0;
  }

  /** Reads a count of elements that take at least one byte of the body each. */
  int readCount() {
    int count = body.getInt();
    if (count < 0 || count > body.remaining()) {
      throw new IllegalArgumentException(
          "count=" + count + " with remainingBytes=" + body.remaining());
    }
    return count;
  }

  String readString() {
    byte[] bytes = new byte[readCount()];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  Segment readSegment(ArrayType type) {
    int length = body.getInt();
    if (length >= minAttachmentBytes) {
      Segment attachment = segments.next();
      if (attachment.type() != type || attachment.getByteCount() != length) {
        throw new IllegalArgumentException("expected an attachment of " + length + " " + type);
      }
      return attachment;
    }
    Segment segment = type.allocateSegment(length);
    Segment.copyBytes(MemorySegment.ofBuffer(body), 0, segment.memory(), 0, length);
    body.position(body.position() + length);
    return segment;
  }

  void enterRecord() {
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException("records are nested deeper than " + MAX_DEPTH);
    }
  }

  void exitRecord() {
    depth--;
  }

  void checkExhausted() {
    if (body.hasRemaining() || segments.hasNext()) {
      throw new IllegalArgumentException("data follows the last value");
    }
  }
}
