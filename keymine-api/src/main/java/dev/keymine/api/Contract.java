package dev.keymine.api;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/**
 * The rules that a table must satisfy.
 *
 * @param minRowCount 0 for no minimum
 */
public record Contract(long minRowCount, List<String> notNullColumns, List<Rule> rules) {
  /** A contract is stored with its job, in one entry of the replicated log. */
  private static final int MAX_NAME_COUNT = 10_000;

  /** Throws {@code INVALID_ARGUMENT} if the contract is empty or does not fit {@code schema}. */
  public void checkColumns(TableSchema schema) {
    if (minRowCount == 0 && notNullColumns.isEmpty() && rules.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "The contract has no rule");
    }
    long nameCount =
        notNullColumns.size() + rules.stream().mapToLong(rule -> rule.lhs().size() + 1).sum();
    if (nameCount > MAX_NAME_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The rules of a contract have at most %d column names together, not %d"
              .formatted(MAX_NAME_COUNT, nameCount));
    }
    JobOptions.findColumns(schema, notNullColumns);
    rules.forEach(rule -> rule.checkColumns(schema));
  }
}
