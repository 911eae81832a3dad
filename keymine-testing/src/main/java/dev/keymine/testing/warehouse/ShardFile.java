package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Hashing;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The rows of one night and shard.
 *
 * @param churnSalts one for each night on which churn deleted rows from the file
 */
record ShardFile(
    Path path, Table table, Partitioner partitioner, int shardIndex, long[] churnSalts) {
  private static final double CHURN_DELETED_SHARE = 0.01;

  long countUnits() {
    return partitioner.countUnits(shardIndex);
  }

  /**
   * Passes the rows of the units in [startUnit, endUnit) to {@code consumer}, which must not keep
   * them.
   */
  void visitRows(long startUnit, long endUnit, Consumer<long[]> consumer) {
    BulkRows bulkRows = new BulkRows(table.getSchema());
    LongConsumer visitRow =
        rowIndex -> {
          long[] plantedRow = table.findPlantedRow(rowIndex);
          if (plantedRow != null) {
            consumer.accept(plantedRow);
          } else if (!isDeleted(rowIndex)) {
            consumer.accept(bulkRows.computeRow(rowIndex));
          }
        };
    for (long unitIndex = startUnit; unitIndex < endUnit; unitIndex++) {
      partitioner.visitUnit(shardIndex, unitIndex, visitRow);
    }
  }

  private boolean isDeleted(long rowIndex) {
    for (long salt : churnSalts) {
      if (Hashing.toFraction(Hashing.hashValue(salt, rowIndex)) < CHURN_DELETED_SHARE) {
        return true;
      }
    }
    return false;
  }
}
