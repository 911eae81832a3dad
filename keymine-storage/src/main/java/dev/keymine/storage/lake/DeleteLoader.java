package dev.keymine.storage.lake;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.parquet.ParquetShardReader;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads the delete files of one shard. */
final class DeleteLoader {
  /** Iceberg's reserved fields for the data file and the row index of a position delete. */
  private static final List<TableColumn> POSITION_COLUMNS =
      List.of(
          TableColumn.ofField(
              "file_path",
              DataType.TEXT,
              new StoredField(2_147_483_546, List.of(List.of("file_path")), null)),
          TableColumn.ofField(
              "pos",
              DataType.INT64,
              new StoredField(2_147_483_545, List.of(List.of("pos")), null)));

  private static final int VECTOR_MAGIC = 1_681_511_377;

  /** A string in a hash set, without its characters. */
  private static final int KEY_OVERHEAD_BYTES = 80;

  static final long MAX_KEY_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** The keys of one file of equality deletes. */
  record DeletedKeys(Set<String> keys, long memoryBytes) {}

  private record CacheKey(DeleteFile delete, @Nullable String s3Endpoint) {}

  /** One file of equality deletes applies to many data files, which are read at the same time. */
  private static final Cache<CacheKey, DeletedKeys> KEY_CACHE =
      Caffeine.newBuilder()
          .maximumWeight(MAX_KEY_BYTES >> 10)
          .<CacheKey, DeletedKeys>weigher((_, keys) -> 1 + (int) (keys.memoryBytes() >> 10))
          .expireAfterAccess(Duration.ofMinutes(1))
          .scheduler(Scheduler.systemScheduler())
          .build();

  private final FileStore store;
  private final ShardFile shard;
  private long keyBytes;

  DeleteLoader(FileStore store, ShardFile shard) {
    this.store = store;
    this.shard = shard;
  }

  /** Returns the indexes of the rows that a delete of any kind but {@code EQUALITY} names. */
  Roaring64NavigableMap loadRowIndexes(DeleteFile delete) {
    try {
      return switch (delete.kind()) {
        case VECTOR -> parseVector(readVector(openFile(delete), delete.offset()));
        case INLINE_VECTOR -> parseVector(Base64.getDecoder().decode(delete.argument()));
        default -> readPositions(delete);
      };
    } catch (IOException | IllegalArgumentException e) {
      throw InputErrors.createInvalidInput(
          shard.getPath(), "its deletion vector is corrupt: " + e.getMessage());
    }
  }

  private static Roaring64NavigableMap parseVector(byte[] bytes) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
    if (Integer.reverseBytes(input.readInt()) != VECTOR_MAGIC) {
      throw new IOException("it is not in the portable format");
    }
    Roaring64NavigableMap rowIndexes = new Roaring64NavigableMap();
    rowIndexes.deserializePortable(input);
    return rowIndexes;
  }

  /** Iceberg's Puffin files hold vectors in Delta's layout. */
  private static byte[] readVector(DataFile file, long offset) throws IOException {
    int length = ByteBuffer.wrap(file.readRange(offset, Integer.BYTES)).getInt();
    if (length < 0 || length > file.getSizeBytes() - offset - 2 * Integer.BYTES) {
      throw new IOException("its length exceeds " + file);
    }
    byte[] bytes = file.readRange(offset + Integer.BYTES, length + Integer.BYTES);
    CRC32 crc = new CRC32();
    crc.update(bytes, 0, length);
    if ((int) crc.getValue() != ByteBuffer.wrap(bytes).getInt(length)) {
      throw new IOException("it fails its CRC check in " + file);
    }
    return Arrays.copyOf(bytes, length);
  }

  private Roaring64NavigableMap readPositions(DeleteFile delete) {
    byte[] location = delete.argument().getBytes(StandardCharsets.UTF_8);
    Roaring64NavigableMap rowIndexes = new Roaring64NavigableMap();
    readBatches(
        delete,
        POSITION_COLUMNS,
        batch -> {
          long[] positions = ((ColumnValues.Longs) batch.getColumn(1)).values().clone();
          ColumnValues.Bytes paths = (ColumnValues.Bytes) batch.getColumn(0);
          for (int i = 0; i < batch.getRowCount(); i++) {
            int start = paths.starts()[i];
            if (paths.lengths()[i] < 0) {
              throw new IllegalArgumentException("a position delete has no file_path");
            }
            if (Arrays.equals(
                paths.data(), start, start + paths.lengths()[i], location, 0, location.length)) {
              rowIndexes.addLong(positions[i]);
            }
          }
        });
    return rowIndexes;
  }

  /** Returns the {@link RowKeys} that an {@code EQUALITY} delete names. */
  Set<String> loadKeys(DeleteFile delete) {
    CacheKey cacheKey = new CacheKey(delete, shard.s3Endpoint());
    DeletedKeys keys = KEY_CACHE.getIfPresent(cacheKey);
    if (keys == null) {
      keys = readKeys(delete);
      KEY_CACHE.put(cacheKey, keys);
    }
    keyBytes += keys.memoryBytes();
    checkKeyBytes(keyBytes);
    return keys.keys();
  }

  /** Returns the memory of all keys that {@link #loadKeys} has returned. */
  long getKeyBytes() {
    return keyBytes;
  }

  private DeletedKeys readKeys(DeleteFile delete) {
    Set<String> keys = new HashSet<>();
    AtomicLong memoryBytes = new AtomicLong();
    readBatches(
        delete,
        delete.keyColumns(),
        batch -> {
          for (String key : RowKeys.createKeys(batch, 0, delete.keyColumns().size())) {
            if (keys.add(key)) {
              checkKeyBytes(keyBytes + memoryBytes.addAndGet(KEY_OVERHEAD_BYTES + key.length()));
            }
          }
        });
    return new DeletedKeys(keys, memoryBytes.get());
  }

  private void checkKeyBytes(long bytes) {
    if (bytes > MAX_KEY_BYTES) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The equality deletes of %s need more than %d MiB, an eighth of the heap; compact the table, or raise the heap"
              .formatted(shard.getPath(), MAX_KEY_BYTES >> 20));
    }
  }

  private void readBatches(
      DeleteFile delete, List<TableColumn> columns, Consumer<RowBatch> consumer) {
    ShardFile whole = ShardFile.ofWholeFile(Objects.requireNonNull(delete.file()), null);
    try (ShardReader reader =
        new ParquetShardReader(openFile(delete), whole, columns, SplitSizing.DEFAULT)) {
      for (ShardReader.Split split; (split = reader.readSplit()) != null; ) {
        split.parse(consumer);
      }
    }
  }

  private DataFile openFile(DeleteFile delete) {
    return store.openFile(Objects.requireNonNull(delete.file()));
  }
}
