package dev.keymine.storage.spool;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads what {@link SpoolWriter} has written. A split is a block, and columns match by index. */
public final class SpoolReader implements ShardReader {
  /** Above the largest block, so that a corrupt size cannot exhaust the heap. */
  private static final int MAX_FRAME_BYTES = 80 << 20;

  private final DataFile file;
  private final SplitSizing sizing;
  private final InputStream input;
  private final List<TableColumn> columns;
  private final List<DataType> storedTypes = new ArrayList<>();
  private final Checksum checksum = new Checksum();
  private int nextSplitIndex;
  private boolean hasEnded;

  public SpoolReader(DataFile file, List<TableColumn> columns, SplitSizing sizing) {
    this.sizing = sizing;
    this.file = file;
    this.columns = columns;
    input = file.openStream();
    try {
      readHeader();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void readHeader() {
    int magic = ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
    checkIntact(magic == SpoolWriter.MAGIC || magic == SpoolWriter.VERSION_1_MAGIC);
    try {
      DataInputStream header = new DataInputStream(new ByteArrayInputStream(readFrame()));
      checkIntact(header.readInt() == columns.size());
      for (TableColumn column : columns) {
        DataType type = DataType.parseName(header.readUTF());
        // A shard with a narrower unsigned integer has the same representation.
        if (type.equals(DataType.INT64) && column.type().kind() == DataType.Kind.UINT64) {
          type = column.type();
        }
        checkIntact(column.type().kind() == type.kind() || column.type().equals(DataType.TEXT));
        storedTypes.add(type);
      }
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
  }

  @Override
  public @Nullable Split readSplit() {
    byte[] frame = hasEnded ? new byte[0] : readFrame();
    if (frame.length == 0) {
      hasEnded = true;
      checkIntact(checksum.getSizeBytes() == file.getSizeBytes());
      return null;
    }
    int index = nextSplitIndex++;
    return new Split() {
      @Override
      public int getIndex() {
        return index;
      }

      @Override
      public long estimateHeapBytes() {
        return frame.length + 2 * createBatch(frame).countValueBytes();
      }

      @Override
      public void parse(Consumer<RowBatch> consumer) {
        consumer.accept(createBatch(frame));
      }
    };
  }

  private SpoolBatch createBatch(byte[] frame) {
    return new SpoolBatch(ByteBuffer.wrap(frame), storedTypes, columns);
  }

  private byte[] readFrame() {
    ByteBuffer prefix = ByteBuffer.wrap(readBytes(2 * Integer.BYTES));
    int sizeBytes = prefix.getInt();
    checkIntact(sizeBytes >= 0 && sizeBytes <= MAX_FRAME_BYTES);
    if (sizeBytes > 2 * SpoolWriter.MAX_BLOCK_BYTES) {
      sizing.admitLargeRows().run();
    }
    byte[] content = readBytes(sizeBytes);
    checkIntact(SpoolWriter.computeCrc(content, content.length) == prefix.getInt());
    return content;
  }

  private byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    try {
      checkIntact(input.readNBytes(bytes, 0, length) == length);
    } catch (IOException e) {
      throw InputErrors.createUnavailable(file, e);
    }
    checksum.addBytes(bytes, 0, length);
    return bytes;
  }

  private void checkIntact(boolean isIntact) {
    if (!isIntact) {
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "The spool %s is damaged near offset=%d".formatted(file, checksum.getSizeBytes()));
    }
  }

  @Override
  public long getSizeBytes() {
    return checksum.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return checksum.formatValue();
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(input);
  }
}
