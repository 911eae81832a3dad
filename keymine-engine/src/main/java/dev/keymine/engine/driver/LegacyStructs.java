package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/** The structs of a snapshot that was stored without {@link TableSchema#dottedPaths}. */
public final class LegacyStructs {
  private LegacyStructs() {}

  /**
   * Throws {@code INVALID_INPUT} if the job names a struct, and its name selects a column that the
   * largest shard does not store as a field of it. Waits as {@link ShapeCollector} does.
   */
  public static void checkStructNames(ClusterSession session) {
    // Release 0.4.0 added both the paths and the shapes.
    if (!session.snapshot.columnShapes().isEmpty() || session.rowCount == 0) {
      return;
    }
    TableSchema schema = session.snapshot.schema();
    List<String> structNames =
        session.options.listColumnNames().distinct().filter(schema::isStruct).toList();
    if (structNames.isEmpty()) {
      return;
    }
    TableSchema shardSchema =
        schema.withPaths(
            ShapeCollector.collectShapes(session).stream().map(ColumnShape::fieldPath).toList());
    for (String structName : structNames) {
      for (TableColumn column : schema.columns()) {
        if (schema.isStructField(column, structName)
            && !schema.isStructPlaceholder(column)
            && !shardSchema.isStructField(column, structName)) {
          throw new KeymineException(
              ErrorCode.INVALID_INPUT,
              "Snapshot %s is from a release before 0.4.0, and its largest shard does not store '%s' as a field of '%s'; name the columns instead of the struct, or create the snapshot again"
                  .formatted(session.snapshot.name(), column.name(), structName));
        }
      }
    }
  }
}
