package dev.keymine.api;

import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.expression.RowOrdering;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The user's job options.
 *
 * @param maxLhs the largest LHS size, or -1 for no limit
 * @param timeoutMillis from submit, or 0 for none
 * @param columns the columns to profile, or empty for all
 * @param reducerCount the value of {@code --reducers}, or 0 to choose the count of each shuffle by
 *     its size. A fixed count spreads even a small table over that many workers, and stops the
 *     driver from retaining it. It is off by default, because each reducer costs every sender a
 *     connection and messages, which a small shuffle does not repay. Set it to measure skew or many
 *     connections on a small table (journal/many-workers.md).
 * @param task what the job computes instead of the exact profile, or null
 * @param previous the job whose baseline to start from, {@link #NO_PREVIOUS}, or null to choose one
 * @param columnTypes the job's {@link JobColumnTypes}, which replace those of its snapshots
 */
public record JobOptions(
    int maxLhs,
    long timeoutMillis,
    List<String> columns,
    List<String> excludedColumns,
    boolean keysOnly,
    boolean nullsDistinct,
    Priority priority,
    int reducerCount,
    @Nullable RuleTask task,
    @Nullable String previous,
    Map<String, String> columnTypes) {
  /** As {@link #previous}: search all rows, whatever earlier jobs have left. It is no job's id. */
  public static final String NO_PREVIOUS = "none";

  public static final JobOptions DEFAULT =
      new JobOptions(-1, 0, List.of(), List.of(), false, false, Priority.NORMAL, 0);

  /** A job's claim on the shared resources of a worker. */
  public enum Priority {
    LOW,
    NORMAL,
    /** For the nightly job. */
    HIGH
  }

  public JobOptions {
    columnTypes = new TreeMap<>(Objects.requireNonNullElse(columnTypes, Map.of()));
  }

  /** Creates the options of an exact profile. */
  public JobOptions(
      int maxLhs,
      long timeoutMillis,
      List<String> columns,
      List<String> excludedColumns,
      boolean keysOnly,
      boolean nullsDistinct,
      Priority priority,
      int reducerCount) {
    this(
        maxLhs,
        timeoutMillis,
        columns,
        excludedColumns,
        keysOnly,
        nullsDistinct,
        priority,
        reducerCount,
        null,
        null,
        Map.of());
  }

  public JobOptions withTask(@Nullable RuleTask newTask) {
    return new JobOptions(
        maxLhs,
        timeoutMillis,
        columns,
        excludedColumns,
        keysOnly,
        nullsDistinct,
        priority,
        reducerCount,
        newTask,
        previous,
        columnTypes);
  }

  public JobOptions withPrevious(@Nullable String previousJobId) {
    return new JobOptions(
        maxLhs,
        timeoutMillis,
        columns,
        excludedColumns,
        keysOnly,
        nullsDistinct,
        priority,
        reducerCount,
        task,
        previousJobId,
        columnTypes);
  }

  /**
   * Returns these options with {@code keys} added to a search for foreign keys, if they have one.
   */
  public JobOptions addProfiledKeys(List<ForeignKeySearch.Key> keys) {
    RuleTask.Inclusions inclusions = task == null ? null : task.inclusions();
    return inclusions == null
        ? this
        : withTask(RuleTask.ofInclusions(inclusions.search().addKeys(keys), inclusions.maxError()));
  }

  public JobOptions withColumnTypes(Map<String, String> types) {
    return new JobOptions(
        maxLhs,
        timeoutMillis,
        columns,
        excludedColumns,
        keysOnly,
        nullsDistinct,
        priority,
        reducerCount,
        task,
        previous,
        types);
  }

  public JobOptions withEqualNulls() {
    return new JobOptions(
        maxLhs,
        timeoutMillis,
        columns,
        excludedColumns,
        keysOnly,
        /* nullsDistinct= */ false,
        priority,
        reducerCount,
        task,
        previous,
        columnTypes);
  }

  /**
   * Returns the contract's limit on the change of the row count, if the cluster must find the
   * previous count.
   */
  public @Nullable RowCountChange findUnresolvedChange() {
    RowCountChange change = findRowCountChange();
    return change == null || change.previousRowCount() != null ? null : change;
  }

  public @Nullable RowCountChange findRowCountChange() {
    return task == null || task.contract() == null || task.listing().listsContract()
        ? null
        : task.contract().rowCountChange();
  }

  public JobType getType() {
    return task == null ? JobType.PROFILE : task.getType();
  }

  /** Returns these options with {@code elapsedMillis} less of the timeout, but at least 1 ms. */
  public JobOptions reduceTimeout(long elapsedMillis) {
    return new JobOptions(
        maxLhs,
        timeoutMillis == 0 ? 0 : Math.max(1, timeoutMillis - elapsedMillis),
        columns,
        excludedColumns,
        keysOnly,
        nullsDistinct,
        priority,
        reducerCount,
        task,
        previous,
        columnTypes);
  }

  /**
   * Throws {@code INVALID_ARGUMENT} unless the options fit each other and {@code storedSchema}, and
   * returns the ascending indexes of the columns that a search profiles.
   */
  public int[] checkColumns(TableSchema storedSchema) {
    TableSchema schema = JobColumnTypes.declareTypes(this, storedSchema);
    if (task != null && previous != null && !previous.equals(NO_PREVIOUS)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'previous' applies only to an exact profile");
    }
    if (task == null || task.maxError() != null) {
      ColumnTypes.checkNames(columnTypes.keySet(), schema.listNames());
      return selectColumns(schema);
    }
    if (maxLhs >= 0 || keysOnly) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'max_lhs' and 'keys_only' apply only to a search");
    }
    if (getType() != JobType.VIOLATIONS && !(columns.isEmpty() && excludedColumns.isEmpty())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'columns' and 'exclude_columns' do not apply to a check or a join");
    }
    if (task.contract() != null) {
      task.contract().checkColumns(schema);
      if (task.listing().listsContract()) {
        var _ = matchColumns(schema);
      }
    } else if (task.listedRule() != null) {
      task.listedRule().checkColumns(schema);
      var _ = matchColumns(schema);
      if (task.listing().keepBy() != null) {
        var _ = new RowOrdering(task.listing().keepBy(), schema);
      }
    }
    return new int[0];
  }

  /** Returns the ascending indexes of the columns {@code names}, which must be supported. */
  public static int[] findColumns(TableSchema schema, List<String> names) {
    if (names.isEmpty()) {
      return new int[0];
    }
    int[] found =
        new JobOptions(-1, 0, names, List.of(), false, false, Priority.NORMAL, 0)
            .matchColumns(schema);
    checkSupported(schema, found, "use other columns in the rule");
    return found;
  }

  /**
   * Returns the ascending indexes of the columns to profile, or throws {@code INVALID_ARGUMENT}.
   */
  public int[] selectColumns(TableSchema schema) {
    int[] selected = matchColumns(schema);
    if (selected.length == 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "--columns and --exclude-columns leave no column to profile");
    }
    checkSupported(schema, selected, "omit it with --exclude-columns");
    return selected;
  }

  private static void checkSupported(TableSchema schema, int[] columnIndexes, String remedy) {
    for (int index : columnIndexes) {
      TableColumn column = schema.columns().get(index);
      if (column.unsupportedReason() != null) {
        throw new KeymineException(
            ErrorCode.INVALID_INPUT,
            "Column '%s' cannot be profiled (%s); %s"
                .formatted(column.name(), column.unsupportedReason(), remedy));
      }
    }
  }

  /**
   * Returns the ascending indexes of {@link #columns} less {@link #excludedColumns}, supported or
   * not.
   */
  public int[] matchColumns(TableSchema schema) {
    List<String> names = schema.columns().stream().map(TableColumn::name).toList();
    Set<String> structNames = new HashSet<>();
    for (String name : Stream.concat(columns.stream(), excludedColumns.stream()).toList()) {
      if (schema.isStructInAnyFile(name)) {
        structNames.add(name);
      } else if (!names.contains(name)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "Unknown column '" + name + "'; the columns are " + names);
      }
    }
    return IntStream.range(0, names.size())
        .filter(i ->
            (columns.isEmpty() || isNamed(schema, i, columns, structNames))
                && !isNamed(schema, i, excludedColumns, structNames)
                && !schema.isStructPlaceholder(schema.columns().get(i)))
        .toArray();
  }

  /** The name of a struct, such as {@code a}, stands for its fields, such as {@code a.b}. */
  private static boolean isNamed(
      TableSchema schema, int columnIndex, List<String> givenNames, Set<String> structNames) {
    TableColumn column = schema.columns().get(columnIndex);
    for (String name : givenNames) {
      if (column.name().equals(name)
          || (structNames.contains(name) && schema.isStructField(column, name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the stated names that may stand for a struct, unlike those of a join. */
  public Stream<String> listColumnNames() {
    List<Rule> rules = new ArrayList<>();
    if (task != null && task.contract() != null) {
      rules.add(new Rule(task.contract().notNullColumns(), null));
      rules.addAll(task.contract().notNullRules());
      rules.addAll(task.contract().rules());
    } else if (task != null && task.listedRule() != null) {
      rules.add(task.listedRule());
    }
    return Stream.concat(
        Stream.concat(columns.stream(), excludedColumns.stream()),
        rules.stream()
            .flatMap(rule -> Stream.concat(rule.lhs().stream(), Stream.ofNullable(rule.rhs()))));
  }

  /** Returns whether the job needs the shard files, and not only their codes. */
  public boolean readsRowValues() {
    return task != null && task.maxError() == null;
  }
}
