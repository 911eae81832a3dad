package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.storage.spi.DatabaseUrl;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The table names that a path suggests: {@code orders} for {@code orders.2027-01-08.csv.gz}, but
 * both {@code dbo} and {@code customers} for {@code dbo.customers.csv}.
 *
 * @param candidates the text before the first dot, and each later word that is neither a date nor
 *     an extension
 */
public record TableFileName(String path, List<String> candidates) {
  /** An extension that is missing here causes a refusal, and never a wrong name. */
  private static final Pattern EXTENSIONS =
      Pattern.compile(
          "(?:(?:\\.(?:csv|gz|gzip|zst|zstd|snappy|lz4))?\\.(?:parquet|parq|pq|kmr|metadata\\.json)|\\.(?:csv|tsv|psv|tab|txt|dat|json))?"
              + "(?:\\.(?:gz|gzip|zst|zstd|bz2|xz|zip|deflate|snappy|lz4))?\\z",
          Pattern.CASE_INSENSITIVE);

  /** A dot and a word that is empty, a number, a date or a time. */
  private static final Pattern VERSION = Pattern.compile("\\.(?:\\d[\\dTZ:+_ -]*+)?(?=\\.|\\z)");

  /**
   * Uses the last segment of {@code path} that has text before its first dot or wildcard, or the
   * table of a database URL.
   */
  public static TableFileName parse(String path) {
    if (DatabaseUrl.isDatabaseUrl(path)) {
      return new TableFileName(path, List.of(DatabaseUrl.parse(path).parseTableName().getLast()));
    }
    for (Path segment = Path.of(path); segment != null; segment = segment.getParent()) {
      String name = Objects.toString(segment.getFileName(), "").split("[*?\\[{]", 2)[0];
      if (!name.isEmpty() && !name.startsWith(".")) {
        String stem = EXTENSIONS.matcher(VERSION.matcher(name).replaceAll("")).replaceFirst("");
        return new TableFileName(path, List.of(stem.split("\\.", -1)));
      }
    }
    return new TableFileName(path, List.of(FormatOptions.DEFAULT.tableName()));
  }

  public String getFirstCandidate() {
    return candidates.getFirst();
  }

  /** Refuses a path with several candidates, and recommends {@code option}. */
  public void checkUnambiguous(String option) {
    OptionChecks.require(
        candidates.size() == 1,
        "The table of %s could be named %s; pass %s"
            .formatted(path, String.join(" or ", candidates), option));
  }
}
