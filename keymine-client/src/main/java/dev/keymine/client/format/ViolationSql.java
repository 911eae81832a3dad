package dev.keymine.client.format;

import dev.keymine.api.result.RemovalTarget;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseUrl;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The duplicates of a database table as DELETE statements, one on each line, which ends with the
 * name of its shard.
 */
public final class ViolationSql {
  private final ViolationFile file;
  private final RemovalTarget target;

  /** The rows that are not kept, with and without a statement. */
  public record Counts(long statementCount, long commentCount) {}

  /** Throws {@code INVALID_ARGUMENT} unless statements can be written for {@code file}. */
  public ViolationSql(ViolationFile file) {
    RemovalTarget found = file.findRemovalTarget();
    if (found == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "DELETE statements need the listing of a key of a database table that has a primary key, with all columns and without --minority-only");
    }
    this.file = file;
    target = found;
  }

  /**
   * Writes the statements, and flushes {@code output} without closing it.
   *
   * @param copy a second reader of the same listing, which finds each kept row, so that no group is
   *     held in memory
   */
  public Counts writeStatements(ViolationFile copy, OutputStream output) throws IOException {
    Writer writer =
        new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8), 1 << 16);
    long rowCount = file.getHeader().rowCount();
    long copiedCount = 0;
    long statementCount = 0;
    long commentCount = 0;
    ViolationFile.Row kept = null;
    for (long i = 0; i < rowCount; i++) {
      ViolationFile.Row row = file.readRow();
      for (;
          copiedCount < rowCount && (kept == null || kept.group() < row.group());
          copiedCount++) {
        ViolationFile.Row next = copy.readRow();
        kept = next.keep() ? next : kept;
      }
      if (row.keep()) {
        continue;
      }
      // The listing's limit may have cut the kept row off.
      ViolationFile.Row twin = kept != null && kept.group() == row.group() ? kept : null;
      // The rows have the same description if the server has not enforced their primary key.
      if (twin != null
          && getShard(twin).equals(getShard(row))
          && !describeRow(twin).equals(describeRow(row))) {
        writer.write(formatStatement(row, twin) + " -- " + getShard(row) + "\n");
        statementCount++;
      } else {
        String comment =
            "Not deleted: %s, whose kept twin is %s"
                .formatted(describeRow(row), twin == null ? "beyond the limit" : describeRow(twin));
        writer.write("-- " + comment.replaceAll("\\p{Cc}", " ") + "\n");
        commentCount++;
      }
    }
    writer.flush();
    return new Counts(statementCount, commentCount);
  }

  /**
   * The server itself excludes each row with the twin's primary key, whatever it takes for equal.
   * MySQL refuses a subquery on the target, and locks the rows that a DELETE joins.
   */
  private String formatStatement(ViolationFile.Row row, ViolationFile.Row twin) {
    return String.format(
        target.dialect() == DatabaseUrl.Dialect.POSTGRESQL
            ? "DELETE FROM %1$s AS d WHERE %2$s AND (%4$s) IS NOT TRUE AND EXISTS (SELECT FROM %1$s AS k WHERE %3$s FOR SHARE);"
            : "DELETE d FROM %1$s AS d, %1$s AS k WHERE %2$s AND (%4$s) IS NOT TRUE AND %3$s;",
        createConditions(row)
            .escapeNames(Objects.requireNonNull(target.tableNamesByShard().get(getShard(row)))),
        formatConditions("d", row, /* onlyKey= */ false),
        formatConditions("k", twin, /* onlyKey= */ false),
        formatConditions("d", twin, /* onlyKey= */ true));
  }

  private String describeRow(ViolationFile.Row row) {
    return formatConditions(null, row, /* onlyKey= */ true) + " in " + getShard(row);
  }

  private SqlConditions createConditions(ViolationFile.Row row) {
    return new SqlConditions(target.dialect(), target.encodingsByShard().get(getShard(row)));
  }

  /** {@code alias} is null for a comment, which has the plain names. */
  private String formatConditions(@Nullable String alias, ViolationFile.Row row, boolean onlyKey) {
    List<String> names = file.getHeader().columns();
    SqlConditions conditions = createConditions(row);
    StringJoiner joined = new StringJoiner(" AND ");
    for (int i = 0; i < names.size(); i++) {
      boolean isKey = target.primaryKey().contains(names.get(i));
      if (isKey || !onlyKey) {
        joined.add(
            conditions.formatEquality(
                alias == null
                    ? target.dialect().quoteIdentifier(names.get(i))
                    : conditions.formatColumn(alias, names.get(i), target.columns().get(i)),
                target.columns().get(i),
                isKey,
                file.getTypes().get(i),
                row.values().get(i)));
      }
    }
    return joined.toString();
  }

  /** Omits the number of the range. */
  private static String getShard(ViolationFile.Row row) {
    return row.shard().split("#", 2)[0];
  }
}
