package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Decides the schema of a snapshot from the files of all workers. */
final class SchemaInference {
  private SchemaInference() {}

  /**
   * Returns the schema of the table at {@code paths}. The first file with content decides the
   * format and the dialect; all files give the columns.
   *
   * @param inputs the files, or the workers that have them
   * @param inferInputs infers some of {@code inputs} with a seed, which is null for the first ones
   * @param checkNoLoss is run before the table is refused for having no content
   */
  static <T> TableSchema inferSchema(
      SnapshotDefinition definition,
      List<String> paths,
      List<T> inputs,
      BiFunction<List<T>, @Nullable SchemaUnion, List<InferSchema.Result>> inferInputs,
      Runnable checkNoLoss) {
    InputOptions options = definition.inputOptions();
    SchemaUnion seed = null;
    int nextIndex = 0;
    while (seed == null && nextIndex < inputs.size()) {
      seed = inferInputs.apply(List.of(inputs.get(nextIndex++)), null).getFirst().union();
    }
    if (seed == null) {
      checkNoLoss.run();
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "The table has no columns: %s and any other file have no content%s%s"
              .formatted(
                  paths.getFirst(),
                  options.skipLineCount() > 0
                      ? " after --skip-lines " + options.skipLineCount()
                      : "",
                  options.skipFooterLineCount() > 0
                      ? " before --skip-footer " + options.skipFooterLineCount()
                      : ""));
    }
    SchemaUnion union =
        mergeUnions(
            seed, inferInputs.apply(inputs.subList(nextIndex, inputs.size()), seed), options);
    if (!union.convertedNames().isEmpty()) {
      union = mergeUnions(union, inferInputs.apply(inputs, union), options);
    }
    return PartitionDirectories.appendColumns(
        union.schema(), definition.patterns(), paths, options.table());
  }

  /**
   * Returns {@code schema}, unless some file lacks one of its columns. A stored snapshot serves
   * later jobs, which would fail on that column and cannot add {@code --union-by-name}.
   */
  static TableSchema requireEveryColumn(TableSchema schema) {
    for (TableColumn column : schema.columns()) {
      if (column.needsUnionByName()) {
        throw new KeymineException(
            ErrorCode.INVALID_INPUT,
            "The files differ in column '%s': %s"
                .formatted(column.name(), column.unsupportedReason()));
      }
    }
    return schema;
  }

  private static SchemaUnion mergeUnions(
      SchemaUnion seed, List<InferSchema.Result> results, InputOptions options) {
    SchemaUnion union = seed;
    for (InferSchema.Result result : results) {
      union = union.merge(Objects.requireNonNull(result.union()), options.table().unionByName());
    }
    return union;
  }
}
