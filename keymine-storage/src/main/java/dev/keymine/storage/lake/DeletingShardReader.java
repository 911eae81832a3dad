package dev.keymine.storage.lake;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keymine.storage.parquet.ParquetShardReader;
import dev.keymine.storage.spi.DeleteFile;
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
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads a Parquet shard without the rows that its table has deleted. */
public final class DeletingShardReader implements ShardReader {
  private final ParquetShardReader fileReader;
  private final Roaring64NavigableMap deletedRowIndexes = new Roaring64NavigableMap();

  /** By key columns. These are read after the table's columns, which may no longer include them. */
  private final Map<List<TableColumn>, KeyFilter> keyFilters = new LinkedHashMap<>();

  private final String deletesChecksum;

  private record KeyFilter(int firstColumnIndex, int columnCount, List<Set<String>> keySets) {}

  /** Loads the deletes of {@code shard}, and opens its file. */
  public static ShardReader open(
      FileStore store, ShardFile shard, List<TableColumn> columns, SplitSizing sizing) {
    return new DeletingShardReader(store, shard, columns, sizing);
  }

  private DeletingShardReader(
      FileStore store, ShardFile shard, List<TableColumn> tableColumns, SplitSizing sizing) {
    List<TableColumn> columns = new ArrayList<>(tableColumns);
    DeleteLoader loader = new DeleteLoader(store, shard);
    // Any order of the deletes, and of the keys in each, gives the same sum.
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
    for (LongIterator rowIndexes = deletedRowIndexes.getLongIterator(); rowIndexes.hasNext(); ) {
      hashSum += Hashing.xxh3_64().hashLongToLong(rowIndexes.next());
    }
    deletesChecksum = HexFormat.of().toHexDigits(hashSum);
    fileReader = new ParquetShardReader(store.openFile(shard.file()), shard, columns, sizing);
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
  public long getSizeBytes() {
    return fileReader.getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return fileReader.getChecksum() + "-" + deletesChecksum;
  }

  @Override
  public void close() {
    fileReader.close();
  }
}
