package dev.keymine.storage.spi;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a database table, written {@code SYSTEM://USER@HOST[:PORT]/DATABASE}, with the
 * optional parameters {@code table} and {@code worker}. It has no place for a password.
 *
 * @param host in lower case; in a grant, it may start with {@code *.}
 * @param table as {@link #parseTableName} reads it
 * @param workerId the worker that must read the shard
 */
public record DatabaseUrl(
    Dialect dialect,
    String user,
    String host,
    int port,
    String database,
    @Nullable String table,
    @Nullable String workerId) {

  /** The family of a server. {@code MYSQL} includes MariaDB. */
  public enum Dialect {
    POSTGRESQL,
    MYSQL;

    public String quoteIdentifier(String name) {
      String quote = this == POSTGRESQL ? "\"" : "`";
      return quote + name.replace(quote, quote + quote) + quote;
    }
  }

  /** A separate class, so that {@link #isDatabaseUrl} compiles no pattern. */
  private static final class Syntax {
    static final Pattern URL =
        Pattern.compile(
            "(?<scheme>[a-z]+)://(?<user>[^:@/?#]+)@(?<host>(?:\\*\\.)?[\\w.-]+|\\[[\\p{XDigit}:.]+])"
                + "(?::(?<port>\\d{1,5}))?/(?<database>[^/?#]+)(?:\\?(?<query>.+))?");
    static final String IDENTIFIER = "(\"(?:[^\"\\x00]|\"\")++\"|[^\".\\x00]++)";
    static final Pattern TABLE_NAME = Pattern.compile("(?:" + IDENTIFIER + "\\.)?" + IDENTIFIER);
  }

  private static final int MAX_LENGTH = 1_000;

  /** Also true for a JDBC URL, so that {@link #parse} refuses it without repeating its password. */
  public static boolean isDatabaseUrl(String path) {
    return path.startsWith("postgresql://")
        || path.startsWith("postgres://")
        || path.startsWith("mysql://")
        || path.startsWith("mariadb://")
        || path.startsWith("jdbc:");
  }

  /** Throws {@code INVALID_ARGUMENT}, whose message omits {@code text}: it may have a password. */
  public static DatabaseUrl parse(String text) {
    Matcher parts = Syntax.URL.matcher(text);
    if (!isDatabaseUrl(text) || text.length() > MAX_LENGTH || !parts.matches()) {
      throw createSyntaxError();
    }
    Map<String, String> parameters = new HashMap<>();
    String query = parts.group("query");
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      String[] pair = parameter.split("=", 2);
      if (pair.length < 2
          || !Set.of("table", "worker").contains(pair[0])
          || parameters.put(pair[0], decodeComponent(pair[1])) != null) {
        throw createSyntaxError();
      }
    }
    boolean isPostgres = parts.group("scheme").startsWith("postgres");
    String defaultPort = isPostgres ? "5432" : "3306";
    return new DatabaseUrl(
        isPostgres ? Dialect.POSTGRESQL : Dialect.MYSQL,
        decodeComponent(parts.group("user")),
        parts.group("host").toLowerCase(Locale.ROOT),
        Integer.parseInt(Objects.requireNonNullElse(parts.group("port"), defaultPort)),
        decodeComponent(parts.group("database")),
        parameters.get("table"),
        parameters.get("worker"));
  }

  /** Returns this URL with each given value that it lacks. */
  public DatabaseUrl withDefaults(@Nullable String defaultTable, @Nullable String defaultWorkerId) {
    return new DatabaseUrl(
        dialect,
        user,
        host,
        port,
        database,
        table != null ? table : defaultTable,
        workerId != null ? workerId : defaultWorkerId);
  }

  /**
   * Returns the schema, if any, and the name of {@code table}. Letter case is kept, and a name with
   * a dot or a double quote is written in double quotes.
   */
  public List<String> parseTableName() {
    Matcher names = Syntax.TABLE_NAME.matcher(Objects.requireNonNullElse(table, ""));
    if (!names.matches()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, this + " needs --source-table TABLE or SCHEMA.TABLE");
    }
    return Stream.of(names.group(1), names.group(2))
        .filter(Objects::nonNull)
        .map(name ->
            name.startsWith("\"")
                ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                : name)
        .toList();
  }

  public String getAddress() {
    return host + ":" + port;
  }

  /** Returns whether {@code pattern} is {@code HOST:PORT} or {@code *.DOMAIN:PORT} of this URL. */
  public boolean matchesAddress(String pattern) {
    String lowerCase = pattern.strip().toLowerCase(Locale.ROOT);
    return lowerCase.startsWith("*.")
        ? getAddress().endsWith(lowerCase.substring(1))
        : getAddress().equals(lowerCase);
  }

  /** Returns whether this URL, as a grant, covers {@code shard}. Without a table, it covers all. */
  public boolean coversShard(DatabaseUrl shard) {
    return dialect == shard.dialect
        && user.equals(shard.user)
        && shard.matchesAddress(getAddress())
        && database.equals(shard.database)
        && (table == null ? !shard.namesOtherDatabase() : table.equals(shard.table));
  }

  /** In MySQL, a schema is a database. */
  private boolean namesOtherDatabase() {
    return dialect == Dialect.MYSQL
        && table != null
        && parseTableName().size() == 2
        && !parseTableName().getFirst().equals(database);
  }

  /** Returns the text that {@link #parse} reads. */
  public String formatUrl() {
    String location = toString();
    return location.replace("://", "://" + encodeComponent(user) + "@")
        + (workerId == null
            ? ""
            : (table == null ? "?" : "&") + "worker=" + encodeComponent(workerId));
  }

  /** Returns the name of the shard, which omits the user and the worker. */
  @Override
  public String toString() {
    return "%s://%s/%s%s"
        .formatted(
            dialect.name().toLowerCase(Locale.ROOT),
            getAddress(),
            encodeComponent(database),
            table == null ? "" : "?table=" + encodeComponent(table));
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static String decodeComponent(String text) {
    try {
      String decoded = URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
      // In a login message, a zero byte would start another parameter.
      if (decoded.chars().noneMatch(Character::isISOControl)) {
        return decoded;
      }
    } catch (IllegalArgumentException _) {
      throw createSyntaxError();
    }
    throw createSyntaxError();
  }

  private static KeymineException createSyntaxError() {
    return new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "A database URL is postgresql://USER@HOST[:PORT]/DATABASE, or the same with mysql:// or mariadb://, and has no parameter but table and worker. "
            + "A password belongs in the file KEYMINE_DATABASES, or in PGPASSWORD or MYSQL_PWD, of the process that reads");
  }
}
