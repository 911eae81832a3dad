package dev.keymine.rpc.codec;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Builds the body of a message and collects its attachments. */
final class MessageWriter {
  private final List<Segment> attachments = new ArrayList<>();
  private ByteBuffer body = ByteBuffer.allocate(256);
  private final int minAttachmentBytes;
  private long byteCount;

  MessageWriter() {
    this(EncodedMessage.MIN_ATTACHMENT_BYTES);
  }

  MessageWriter(int minAttachmentBytes) {
    this.minAttachmentBytes = minAttachmentBytes;
  }

  /** Returns the body, with room for the {@code bytes} that the caller then appends. */
  ByteBuffer reserveBytes(int bytes) {
    countBytes(bytes);
    if (body.remaining() < bytes) {
      long capacity = Math.min(2L * body.capacity(), EncodedMessage.MAX_BYTES);
      body =
          ByteBuffer.allocate((int) Math.max(capacity, body.position() + bytes)).put(body.flip());
    }
    return body;
  }

  void writeBoolean(boolean value) {
    reserveBytes(1).put((byte) (value ? 1 : 0));
  }

  void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  void writeString(String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    writeInt(bytes.length);
    reserveBytes(bytes.length).put(bytes);
  }

  void writeSegment(Segment segment) {
    if (segment.memory().byteSize() >= minAttachmentBytes) {
      countBytes(segment.memory().byteSize());
      writeInt(segment.getByteCount());
      attachments.add(segment);
      return;
    }
    int length = segment.getByteCount();
    writeInt(length);
    ByteBuffer target = reserveBytes(length);
    Segment.copyBytes(segment.memory(), 0, MemorySegment.ofBuffer(target), 0, length);
    target.position(target.position() + length);
  }

  EncodedMessage buildMessage() {
    List<Segment> segments = new ArrayList<>(attachments.size() + 1);
    segments.add(ArrayType.BYTES.createSegment(body.array(), 0, body.position()));
    segments.addAll(attachments);
    return new EncodedMessage(segments);
  }

  private void countBytes(long bytes) {
    byteCount += bytes;
    if (byteCount > EncodedMessage.MAX_BYTES) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The message exceeds the limit of " + EncodedMessage.MAX_BYTES + " bytes");
    }
  }
}
