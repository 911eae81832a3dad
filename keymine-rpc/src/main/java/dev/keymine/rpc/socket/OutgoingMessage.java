package dev.keymine.rpc.socket;

import dev.keymine.rpc.codec.EncodedMessage;
import dev.keymine.rpc.codec.Segment;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Iterator;

/** The bytes of a message: the segment count, each segment's type and length, and the segments. */
final class OutgoingMessage {
  static final int TABLE_ENTRY_BYTES = 1 + Integer.BYTES;

  private final Iterator<Segment> segments;
  private MemorySegment unsent;

  @SuppressWarnings("EnumOrdinal") // ArrayType documents its ordinals as wire format.
  OutgoingMessage(EncodedMessage message) {
    int segmentCount = message.segments().size();
    ByteBuffer table = ByteBuffer.allocate(Integer.BYTES + segmentCount * TABLE_ENTRY_BYTES);
    table.putInt(segmentCount);
    for (Segment segment : message.segments()) {
      table.put((byte) segment.type().ordinal()).putInt(segment.getByteCount());
    }
    segments = message.segments().iterator();
    unsent = MemorySegment.ofArray(table.array());
  }

  /** Copies the next bytes to {@code target}, until it is full or the message ends. */
  void copyTo(ByteBuffer target) {
    while (target.hasRemaining() && !isFinished()) {
      if (unsent.byteSize() == 0) {
        unsent = segments.next().memory();
      }
      int length = (int) Math.min(unsent.byteSize(), target.remaining());
      Segment.copyBytes(unsent, 0, MemorySegment.ofBuffer(target), 0, length);
      target.position(target.position() + length);
      unsent = unsent.asSlice(length);
    }
  }

  boolean isFinished() {
    return unsent.byteSize() == 0 && !segments.hasNext();
  }
}
