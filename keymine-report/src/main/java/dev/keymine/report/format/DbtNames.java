package dev.keymine.report.format;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Column names in the SQL fragments of a dbt file, which must suit every adapter. */
final class DbtNames {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  /** Words that PostgreSQL, Spark, Snowflake or BigQuery reserves, or reads as a function. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          """
          account all alter analyse analyze and anti any array as asc asymmetric at authorization
          between binary both by case cast check collate collation column concurrently connect
          connection constraint contains create cross cube current database default deferrable
          define delete desc distinct do drop else end enum escape except exclude exists extract
          false fetch filter following for foreign freeze from full grant group grouping groups hash
          having if ignore ilike in increment initially inner insert intersect interval into is
          isnull issue join lateral leading left like limit localtime localtimestamp lookup merge
          minus natural new no not notnull null nulls of offset on only or order organization outer
          over overlaps partition placing preceding primary proto qualify range recursive references
          regexp respect returning revoke right rlike rollup row rows sample schema select semi
          session_user set similar some start struct symmetric system_user table tablesample then
          time to trailing treat trigger true try_cast unbounded union unique unknown unnest update
          user using values variadic verbose view when whenever where window with within\
          """
              .split("\\s"));

  /** These dialects read a name in double quotes as a string, which is never NULL. */
  private static final String USES_BACKTICKS =
      "target.type in ('spark', 'databricks', 'bigquery', 'glue', 'fabricspark', 'hive', 'impala',"
          + " 'mysql', 'mariadb', 'singlestore', 'starrocks', 'doris', 'tidb')";

  private DbtNames() {}

  /** Returns the expression that reads a column, or the field of a struct. */
  static String formatPath(List<String> path) {
    return path.stream().map(DbtNames::formatName).collect(Collectors.joining("."));
  }

  /** Returns {@code name} if it needs no quotes, or else Jinja that quotes it for the adapter. */
  private static String formatName(String name) {
    if (PLAIN_NAME.matcher(name).matches()
        && !RESERVED_WORDS.contains(name)
        && !name.startsWith("current_")) {
      return name;
    }
    return "{{ '`%1$s`' if %2$s else '\"%1$s\"' }}"
        .formatted(name.replace("'", "\\'"), USES_BACKTICKS);
  }
}
