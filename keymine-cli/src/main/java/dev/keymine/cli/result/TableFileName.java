package dev.keymine.cli.result;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.report.format.FormatOptions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The table names that a path suggests: {@code orders} for {@code orders.2027-01-08.csv.gz}, but
 * both {@code dbo} and {@code customers} for {@code dbo.customers.csv}.
 *
 * @param candidates the text before the first dot, and each later word that is no extension
 */
public record TableFileName(String path, List<String> candidates) {
  /** An extension that is missing here causes a refusal, and never a wrong name. */
  private static final Pattern EXTENSION =
      Pattern.compile(
          "csv|tsv|psv|tab|txt|dat|parquet|parq|pq|metadata|json|kmr|gz|gzip|zst|zstd|bz2|xz|zip|deflate|snappy|lz4",
          Pattern.CASE_INSENSITIVE);

  /** Uses the last segment of {@code path} that has text before its first dot or wildcard. */
  public static TableFileName parse(String path) {
    for (Path segment = Path.of(path); segment != null; segment = segment.getParent()) {
      String name = Objects.toString(segment.getFileName(), "").split("[*?\\[{]", 2)[0];
      String[] words = name.split("\\.", -1);
      if (!words[0].isEmpty()) {
        return new TableFileName(
            path,
            Arrays.stream(words).filter(word -> word.equals(words[0]) || isName(word)).toList());
      }
    }
    return new TableFileName(path, List.of(FormatOptions.DEFAULT.tableName()));
  }

  private static boolean isName(String word) {
    return !word.isEmpty()
        && !Character.isDigit(word.codePointAt(0))
        && !EXTENSION.matcher(word).matches();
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
