package dev.keymine.engine.scope;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.kernel.record.CodeSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** An encoded shard that is followed by a column for each {@link RowScope}. */
final class ScopedShard implements EncodedShard {
  private final EncodedShard shard;
  private final int tableColumnCount;
  private final List<RowScope> scopes;
  private final long firstCode;
  private final long[] firstRowIndexes;
  private final Map<String, AtomicLongArray> masksByCondition;

  /** {@code masksByCondition} has, for each {@code where}, a bit for each row. */
  ScopedShard(
      EncodedShard shard,
      AddScopes request,
      long firstCode,
      Map<String, AtomicLongArray> masksByCondition) {
    this.shard = shard;
    this.firstCode = firstCode;
    this.masksByCondition = masksByCondition;
    tableColumnCount = request.schema().columns().size();
    scopes = request.scopes();
    firstRowIndexes = Chunk.listFirstRows(Chunk.listChunks(new int[1], _ -> shard));
  }

  @Override
  public int getChunkCount() {
    return shard.getChunkCount();
  }

  @Override
  public int getRowCount(int chunkIndex) {
    return shard.getRowCount(chunkIndex);
  }

  @Override
  public void readCodes(int chunkIndex, int columnIndex, long[] codes) {
    if (columnIndex < tableColumnCount) {
      shard.readCodes(chunkIndex, columnIndex, codes);
    } else {
      computeCodes(chunkIndex, columnIndex, null, getRowCount(chunkIndex), codes);
    }
  }

  @Override
  public void gatherCodes(
      int chunkIndex, int columnIndex, int[] rowIndexes, int count, long[] codes) {
    if (columnIndex < tableColumnCount) {
      shard.gatherCodes(chunkIndex, columnIndex, rowIndexes, count, codes);
    } else {
      computeCodes(chunkIndex, columnIndex, rowIndexes, count, codes);
    }
  }

  private void computeCodes(
      int chunkIndex, int columnIndex, int @Nullable [] rowIndexes, int count, long[] codes) {
    RowScope scope = scopes.get(columnIndex - tableColumnCount);
    boolean[] hasNull = new boolean[count];
    for (int column : scope.nullColumns()) {
      if (rowIndexes == null) {
        shard.readCodes(chunkIndex, column, codes);
      } else {
        shard.gatherCodes(chunkIndex, column, rowIndexes, count, codes);
      }
      for (int i = 0; i < count; i++) {
        hasNull[i] |= codes[i] == CodeSource.NULL_CODE;
      }
    }
    AtomicLongArray mask =
        scope.where() == null ? null : Objects.requireNonNull(masksByCondition.get(scope.where()));
    for (int i = 0; i < count; i++) {
      long rowIndex = firstRowIndexes[chunkIndex] + (rowIndexes == null ? i : rowIndexes[i]);
      boolean included =
          hasNull[i] == scope.selectsNulls()
              && (mask == null
                  || (mask.getPlain((int) (rowIndex / Long.SIZE)) & (1L << rowIndex)) != 0);
      codes[i] = included ? RowScope.INCLUDED_CODE : firstCode + rowIndex;
    }
  }
}
