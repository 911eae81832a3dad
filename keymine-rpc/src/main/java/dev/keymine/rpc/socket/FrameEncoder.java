package dev.keymine.rpc.socket;

import dev.keymine.rpc.codec.EncodedMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/** The send queue of a connection. Messages take turns, so a large one delays no small one. */
final class FrameEncoder {
  private final Deque<FrameHeader> controlFrames = new ArrayDeque<>(0);
  private final SequencedMap<Long, OutgoingMessage> messages = new LinkedHashMap<>();

  void addMessage(long messageId, EncodedMessage message) {
    messages.put(messageId, new OutgoingMessage(message));
  }

  /** Drops the unsent part of a message, and returns whether there was one. */
  boolean removeMessage(long messageId) {
    return messages.remove(messageId) != null;
  }

  void addControlFrame(FrameHeader.Type type, long messageId) {
    controlFrames.addLast(new FrameHeader(type, messageId, 0, 0));
  }

  boolean isEmpty() {
    return controlFrames.isEmpty() && messages.isEmpty();
  }

  /** Appends whole frames to {@code target} until it is full or the queue is empty. */
  void writeFrames(ByteBuffer target) {
    while (!isEmpty() && target.remaining() > FrameHeader.BYTES) {
      int headerOffset = target.position();
      target.position(headerOffset + FrameHeader.BYTES);
      FrameHeader header =
          controlFrames.isEmpty() ? writeFragment(target) : controlFrames.removeFirst();
      header.writeTo(target, headerOffset);
    }
  }

  private FrameHeader writeFragment(ByteBuffer target) {
    Map.Entry<Long, OutgoingMessage> next = Objects.requireNonNull(messages.pollFirstEntry());
    ByteBuffer payload =
        target.slice(
            target.position(), Math.min(target.remaining(), FrameHeader.MAX_PAYLOAD_BYTES));
    next.getValue().copyTo(payload);
    if (!next.getValue().isFinished()) {
      messages.put(next.getKey(), next.getValue());
    }
    int length = payload.position();
    target.position(target.position() + length);
    CRC32C checksum = new CRC32C();
    checksum.update(payload.flip());
    return new FrameHeader(
        FrameHeader.Type.FRAGMENT, next.getKey(), length, (int) checksum.getValue());
  }
}
