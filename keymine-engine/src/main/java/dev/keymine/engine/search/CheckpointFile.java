package dev.keymine.engine.search;

import dev.keymine.common.Version;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.codec.ArrayType;
import dev.keymine.rpc.codec.EncodedMessage;
import dev.keymine.rpc.codec.RequestCodec;
import dev.keymine.rpc.codec.Segment;
import dev.keymine.storage.file.SharedDisk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file of a checkpoint: the build's version, the progress, the encoded request that stored it,
 * and a CRC-32C. Only the build that wrote it reads it. Large arrays are streamed, and never copied
 * whole.
 */
record CheckpointFile(Path path) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** {@code request} is null if only the progress was read. */
  record Content<R>(long progress, @Nullable R request) {}

  void writeRequest(Request<?> request, long progress, SharedDisk disk) throws IOException {
    List<Segment> segments =
        RequestCodec.forType(request.getClass()).encodeRequest(request).segments();
    disk.writeWithEviction(
        segments.stream().mapToLong(Segment::getByteCount).sum(),
        () -> writeSegments(segments, progress));
  }

  private void writeSegments(List<Segment> segments, long progress) throws IOException {
    Files.createDirectories(path.getParent());
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (DataOutputStream output =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(Files.newOutputStream(path)), checksum))) {
      output.writeUTF(Version.CURRENT);
      output.writeLong(progress);
      output.writeInt(segments.size());
      for (Segment segment : segments) {
        output.writeUTF(segment.type().name());
        output.writeInt(segment.getByteCount());
        for (int offset = 0; offset < segment.getByteCount(); offset += buffer.length) {
          int length = Math.min(buffer.length, segment.getByteCount() - offset);
          Segment.copyBytes(segment.memory(), offset, MemorySegment.ofArray(buffer), 0, length);
          output.write(buffer, 0, length);
        }
      }
      output.writeLong(checksum.getValue());
    }
  }

  /** Verifies the checksum unless {@code progressOnly}. Throws for a file of another build. */
  <R> Content<R> readRequest(Class<R> type, boolean progressOnly) throws IOException {
    CRC32C checksum = new CRC32C();
    try (FileChannel channel = FileChannel.open(path);
        DataInputStream input =
            new DataInputStream(
                new CheckedInputStream(
                    new BufferedInputStream(Channels.newInputStream(channel)), checksum))) {
      String version = input.readUTF();
      if (!Version.haveSameSources(version, Version.CURRENT)) {
        throw new IOException(path + " was written by version " + version);
      }
      long progress = input.readLong();
      if (progressOnly) {
        return new Content<>(progress, null);
      }
      List<Segment> segments = new ArrayList<>();
      byte[] buffer = new byte[BUFFER_BYTES];
      long fileBytes = channel.size();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        segments.add(readSegment(input, fileBytes, buffer));
      }
      if (checksum.getValue() != input.readLong()) {
        throw new IOException(path + " has a wrong checksum");
      }
      return new Content<>(
          progress,
          type.cast(RequestCodec.decodeRequest(new EncodedMessage(segments), Set.of(type))));
    }
  }

  private Segment readSegment(DataInputStream input, long fileBytes, byte[] buffer)
      throws IOException {
    String typeName = input.readUTF();
    int byteCount = input.readInt();
    Optional<ArrayType> type =
        Stream.of(ArrayType.values()).filter(each -> each.name().equals(typeName)).findAny();
    if (type.isEmpty()
        || byteCount < 0
        || byteCount > fileBytes
        || byteCount % type.get().getElementBytes() != 0) {
      throw new IOException(path + " has an invalid array with byteCount=" + byteCount);
    }
    Segment segment = type.get().allocateSegment(byteCount);
    for (int offset = 0; offset < byteCount; offset += buffer.length) {
      int length = Math.min(buffer.length, byteCount - offset);
      input.readFully(buffer, 0, length);
      Segment.copyBytes(MemorySegment.ofArray(buffer), 0, segment.memory(), offset, length);
    }
    return segment;
  }
}
