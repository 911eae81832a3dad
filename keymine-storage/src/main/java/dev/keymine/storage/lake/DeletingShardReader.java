package dev.keymine.storage.lake;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.parquet.ParquetShardReader;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.Digest;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads a Parquet shard without the rows that its table has deleted. */
public final class DeletingShardReader implements ShardReader {
  /** The limit on the equality deletes of one data file. */
  public static final long MAX_KEY_BYTES = DeleteLoader.MAX_KEY_BYTES;

  private final ParquetShardReader fileReader;
  private final Roaring64NavigableMap deletedRowIndexes = new Roaring64NavigableMap();

  /** By key columns. These are read after the table's columns, which may no longer include them. */
  private final Map<List<TableColumn>, KeyFilter> keyFilters = new LinkedHashMap<>();

  private final String deletesChecksum;
  private final Digest qualifier = new Digest();

  private record KeyFilter(int firstColumnIndex, int columnCount, List<Set<String>> keySets) {}

  /**
   * Loads the deletes of {@code shard}, passes the size of their keys to {@code keyBytesConsumer},
   * and opens its file.
   */
  public static ShardReader open(
      FileStore store,
      ShardFile shard,
      List<TableColumn> columns,
      SplitSizing sizing,
      LongConsumer keyBytesConsumer) {
    return new DeletingShardReader(store, shard, columns, sizing, keyBytesConsumer);
  }

  private DeletingShardReader(
      FileStore store,
      ShardFile shard,
      List<TableColumn> tableColumns,
      SplitSizing sizing,
      LongConsumer keyBytesConsumer) {
    List<TableColumn> columns = new ArrayList<>(tableColumns);
    DeleteLoader loader = new DeleteLoader(store, shard);
    // Stored snapshots have this sum, which omits the key columns. The qualifier covers them.
    long hashSum = 0;
    for (DeleteFile delete : shard.deletes()) {
      if (delete.kind() != DeleteFile.Kind.EQUALITY) {
        deletedRowIndexes.or(loader.loadRowIndexes(delete));
        continue;
      }
      KeyFilter filter = keyFilters.get(delete.keyColumns());
      if (filter == null) {
        filter = new KeyFilter(columns.size(), delete.keyColumns().size(), new ArrayList<>());
        keyFilters.put(delete.keyColumns(), filter);
        columns.addAll(delete.keyColumns());
      }
      filter.keySets().add(loader.loadKeys(delete));
      for (String key : filter.keySets().getLast()) {
        hashSum += Hashing.xxh3_64().hashCharsToLong(key);
      }
    }
    keyBytesConsumer.accept(loader.getKeyBytes());
    HashStream128 rowIndexHash = Hashing.xxh3_128().hashStream();
    for (LongIterator rowIndexes = deletedRowIndexes.getLongIterator(); rowIndexes.hasNext(); ) {
      long rowIndex = rowIndexes.next();
      hashSum += Hashing.xxh3_64().hashLongToLong(rowIndex);
      rowIndexHash.putLong(rowIndex);
    }
    deletesChecksum = HexFormat.of().toHexDigits(hashSum);
    qualifier.addConstants(shard.constants()).addValues(Digest.formatHash(rowIndexHash.get()));
    keyFilters.forEach(this::addToQualifier);
    fileReader = new ParquetShardReader(store.openFile(shard.file()), shard, columns, sizing);
  }

  private void addToQualifier(List<TableColumn> keyColumns, KeyFilter filter) {
    long highBitSum = 0;
    long lowBitSum = 0;
    for (Set<String> keySet : filter.keySets()) {
      for (String key : keySet) {
        HashValue128 hash = Hashing.xxh3_128().hashCharsTo128Bits(key);
        highBitSum += hash.getMostSignificantBits();
        lowBitSum += hash.getLeastSignificantBits();
      }
    }
    qualifier.addValues(highBitSum, lowBitSum, keyColumns.size());
    keyColumns.forEach(qualifier::addColumn);
  }

  @Override
  public @Nullable Split readSplit() {
    ParquetShardReader.ParquetSplit split = fileReader.readSplit();
    return split == null
        ? null
        : split.mapBatches(batch -> removeDeletedRows(batch, split.getFirstRowIndex()));
  }

  private RowBatch removeDeletedRows(RowBatch batch, long firstRowIndex) {
    boolean[] deleted = new boolean[batch.getRowCount()];
    for (int i = 0; i < deleted.length; i++) {
      deleted[i] = deletedRowIndexes.contains(firstRowIndex + i);
    }
    for (KeyFilter filter : keyFilters.values()) {
      String[] keys = RowKeys.createKeys(batch, filter.firstColumnIndex(), filter.columnCount());
      for (Set<String> keySet : filter.keySets()) {
        for (int i = 0; i < deleted.length; i++) {
          deleted[i] |= keySet.contains(keys[i]);
        }
      }
    }
    int[] keptIndexes = new int[deleted.length];
    int keptCount = 0;
    for (int i = 0; i < deleted.length; i++) {
      keptIndexes[keptCount] = i;
      keptCount += deleted[i] ? 0 : 1;
    }
    return keptCount == deleted.length ? batch : new FilteredBatch(batch, keptIndexes, keptCount);
  }

  @Override
  public void expectChecksum(String checksum) {
    fileReader.expectChecksum(checksum);
  }

  @Override
  public long getSizeBytes() {
    return fileReader.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return Checksum.appendQualifier(
        fileReader.getUnqualifiedChecksum() + "-" + deletesChecksum, qualifier);
  }

  @Override
  public void close() {
    fileReader.close();
  }
}
