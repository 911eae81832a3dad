package dev.keymine.storage.spool;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.DataType;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Writes a spool: {@link #MAGIC}, and then frames of a size, a CRC-32C and the content. The first
 * frame has the column count and each type's name, and the last is empty. Each other is a block:
 * its row count, and two {@link SpoolVector}s for each column. The first has the values. The second
 * is empty, or has the equality keys of a text column, or the special values of any other.
 *
 * <p>A row is one value for each column, in their order, and then {@link #finishRow}.
 */
public final class SpoolWriter {
  /** Includes the format version. */
  static final int MAGIC = 0x4b4d5302;

  static final int VERSION_1_MAGIC = 0x4b4d5301;

  private static final int MAX_BLOCK_ROW_COUNT = 32_768;
  static final int MAX_BLOCK_BYTES = 2 << 20;
  private static final int MAX_ROW_BYTES = 64 << 20;

  /**
   * The heap of a writer: a block in growing vectors, with 16 bytes for a number, and its frame.
   */
  public static final int HEAP_BYTES = 6 * MAX_BLOCK_BYTES;

  /** A large row is in its source, in the vectors, in the compressor's output and in the frame. */
  private static final int LARGE_ROW_COPY_COUNT = 4;

  private final OutputStream output;
  private final SpoolVector[] values;
  private final SpoolVector[] annotations;
  private final boolean[] hasPadding;
  private final Set<Integer> specialColumnIndexes = new TreeSet<>();
  private final Set<Integer> keylessColumnIndexes = new TreeSet<>();
  private final Set<Integer> nonAsciiColumnIndexes = new TreeSet<>();
  private final Set<Integer> nonUtf8ColumnIndexes = new TreeSet<>();
  private final RowHashes rowHashes = new RowHashes();
  private final Checksum checksum = new Checksum();
  private final Lz4JavaCompressor compressor = new Lz4JavaCompressor();
  private Frame frame = new Frame();
  private DataOutputStream frameOutput = new DataOutputStream(frame);
  private long rowCount;
  private int blockRowCount;
  private long blockBytes;

  /**
   * What a finished spool has.
   *
   * @param nonAsciiColumnIndexes as found by {@link #markUndeclaredText}
   * @param nonUtf8ColumnIndexes likewise
   */
  public record Summary(
      long rowCount,
      String checksum,
      Set<Integer> specialColumnIndexes,
      Set<Integer> keylessColumnIndexes,
      Set<Integer> nonAsciiColumnIndexes,
      Set<Integer> nonUtf8ColumnIndexes,
      RowHashes.Summary rowHashes) {}

  /** Gives access to its bytes without a copy. */
  private static final class Frame extends ByteArrayOutputStream {
    byte[] getBuffer() {
      return buf;
    }
  }

  public SpoolWriter(OutputStream output, List<DataType> types) throws IOException {
    this.output = output;
    values =
        types.stream()
            .map(type -> new SpoolVector(type.isFixedWidth()))
            .toArray(SpoolVector[]::new);
    annotations = types.stream().map(_ -> new SpoolVector(false)).toArray(SpoolVector[]::new);
    hasPadding = new boolean[types.size()];
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(MAGIC).array());
    frameOutput.writeInt(types.size());
    for (DataType type : types) {
      frameOutput.writeUTF(type.toString());
    }
    writeFrame();
  }

  public void addNull(int columnIndex) {
    values[columnIndex].addNull();
    rowHashes.addNull();
  }

  /** Adds a fixed-width value in the representation of {@link ColumnValues}. */
  public void addLong(int columnIndex, long value) {
    values[columnIndex].addLong(value);
    rowHashes.addLong(value);
  }

  /** Makes -0.0 positive, and maps all NaNs to one. */
  public static long convertFloat(float value) {
    return Float.floatToIntBits(value + 0.0f);
  }

  /** Like {@link #convertFloat}. */
  public static long convertDouble(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  public void addDecimal(int columnIndex, BigDecimal value, DataType type) {
    BigInteger unscaled = value.setScale(type.scale(), RoundingMode.UNNECESSARY).unscaledValue();
    if (type.isFixedWidth()) {
      addLong(columnIndex, unscaled.longValueExact());
    } else {
      byte[] bytes = unscaled.toByteArray();
      addBytes(columnIndex, bytes, 0, bytes.length);
    }
  }

  public void addBytes(int columnIndex, byte[] source, int start, int length) {
    countBytes(length);
    values[columnIndex].addBytes(source, start, length);
    rowHashes.addBytes(source, start, length);
  }

  /** Adds a text whose equality key is that text without its trailing spaces. */
  public void addPaddedText(int columnIndex, byte[] source, int start, int length) {
    addBytes(columnIndex, source, start, length);
    boolean isPadded = length > 0 && source[start + length - 1] == ' ';
    hasPadding[columnIndex] |= isPadded;
    // The block has the keys of all its texts if one of them is padded.
    countBytes(hasPadding[columnIndex] ? length : 0);
  }

  /** Adds the bytes by which this row's text is compared. Every text of the column needs them. */
  public void addEqualityKey(int columnIndex, byte[] source, int start, int length) {
    countBytes(length);
    annotations[columnIndex].padWithNulls(blockRowCount);
    annotations[columnIndex].addBytes(source, start, length);
  }

  /**
   * Adds a value that the column's type lacks, such as NaN. The column must then be read as text.
   */
  public void addSpecialValue(int columnIndex, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    addNull(columnIndex);
    addEqualityKey(columnIndex, bytes, 0, bytes.length);
    rowHashes.addBytes(bytes, 0, bytes.length);
    markSpecial(columnIndex);
  }

  /** Records that the column has a value that its type lacks. */
  public void markSpecial(int columnIndex) {
    specialColumnIndexes.add(columnIndex);
  }

  /** Records whether an added text, whose encoding is unknown, is not ASCII or not UTF-8. */
  public void markUndeclaredText(int columnIndex, byte[] source, int start, int length) {
    int end = start + length;
    int position = start;
    while (position < end && source[position] >= 0) {
      position++;
    }
    if (position < end && !nonUtf8ColumnIndexes.contains(columnIndex)) {
      nonAsciiColumnIndexes.add(columnIndex);
      if (!RawValues.isUtf8(Arrays.copyOfRange(source, position, end))) {
        nonUtf8ColumnIndexes.add(columnIndex);
      }
    }
  }

  /** Replaces {@link #addEqualityKey} if the key is unknown. The column cannot be compared then. */
  public void omitEqualityKey(int columnIndex) {
    keylessColumnIndexes.add(columnIndex);
  }

  /**
   * Waits until {@code largeRows} admits the copies of a row of {@code sourceBytes}, if it exceeds
   * a block. Close the lease after {@link #finishRow}.
   */
  public static BufferLimiter.Lease admitRow(int sourceBytes, BufferLimiter largeRows) {
    return sourceBytes > MAX_BLOCK_BYTES
        ? largeRows.acquireBytes((long) LARGE_ROW_COPY_COUNT * sourceBytes)
        : BufferLimiter.Lease.NONE;
  }

  public void finishRow() throws IOException {
    rowHashes.finishRow();
    blockBytes += (long) values.length * Long.BYTES;
    if (++blockRowCount == MAX_BLOCK_ROW_COUNT || blockBytes >= MAX_BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** Leaves the output open. */
  public Summary finishSpool() throws IOException {
    if (blockRowCount > 0) {
      writeBlock();
    }
    writeFrame();
    return new Summary(
        rowCount,
        checksum.formatValue(),
        specialColumnIndexes,
        keylessColumnIndexes,
        nonAsciiColumnIndexes,
        nonUtf8ColumnIndexes,
        rowHashes.createSummary());
  }

  private void countBytes(int length) {
    blockBytes += length;
    if (blockBytes > MAX_BLOCK_BYTES + MAX_ROW_BYTES) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED, "A row exceeds the limit of " + (MAX_ROW_BYTES >> 20) + " MiB");
    }
  }

  /** A fast server never blocks the virtual thread, whose carrier the heartbeats share. */
  @SuppressWarnings("ThreadPriorityCheck")
  private void writeBlock() throws IOException {
    frameOutput.writeInt(blockRowCount);
    for (int i = 0; i < values.length; i++) {
      if (values[i].getRowCount() != blockRowCount) {
        throw new IllegalStateException(
            "columnIndex=%d has %d values for %d rows"
                .formatted(i, values[i].getRowCount(), blockRowCount));
      }
      // A block without keys is compared by its values.
      if (hasPadding[i]) {
        values[i].copyUnpadded(annotations[i]);
        hasPadding[i] = false;
      }
      values[i].moveTo(frameOutput, compressor);
      annotations[i].padWithNulls(annotations[i].getRowCount() == 0 ? 0 : blockRowCount);
      annotations[i].moveTo(frameOutput, compressor);
    }
    writeFrame();
    if (blockBytes > 2 * MAX_BLOCK_BYTES) {
      releaseBuffers();
    }
    rowCount += blockRowCount;
    blockRowCount = 0;
    blockBytes = 0;
    Futures.throwIfInterrupted();
    Thread.yield();
  }

  private void releaseBuffers() {
    Arrays.stream(values).forEach(SpoolVector::releaseData);
    Arrays.stream(annotations).forEach(SpoolVector::releaseData);
    frame = new Frame();
    frameOutput = new DataOutputStream(frame);
  }

  private void writeFrame() throws IOException {
    writeBytes(
        ByteBuffer.allocate(2 * Integer.BYTES)
            .putInt(frame.size())
            .putInt(computeCrc(frame.getBuffer(), frame.size()))
            .array());
    writeBytes(frame.getBuffer(), frame.size());
    frame.reset();
  }

  static int computeCrc(byte[] content, int length) {
    CRC32C crc = new CRC32C();
    crc.update(content, 0, length);
    return (int) crc.getValue();
  }

  private void writeBytes(byte[] bytes) throws IOException {
    writeBytes(bytes, bytes.length);
  }

  private void writeBytes(byte[] bytes, int length) throws IOException {
    checksum.addBytes(bytes, 0, length);
    output.write(bytes, 0, length);
  }
}
