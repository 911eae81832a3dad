package dev.keymine.storage.database;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseUrl;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Properties;

/** The servers that this process may connect to, and its secrets, which never leave it. */
public final class DatabaseAccess {
  /** Lists {@code HOST:PORT} or {@code *.DOMAIN:PORT}, with commas. */
  public static final String HOSTS_VARIABLE = "KEYMINE_DATABASE_HOSTS";

  /** Names a file of {@code NAME.hosts}, {@code NAME.user} and the drivers' {@code NAME.KEY}. */
  public static final String FILE_VARIABLE = "KEYMINE_DATABASES";

  private static final String HOSTS_SUFFIX = ".hosts";

  private final Map<String, String> variables;
  private final boolean allowsEveryHost;

  private DatabaseAccess(Map<String, String> variables, boolean allowsEveryHost) {
    this.variables = variables;
    this.allowsEveryHost = allowsEveryHost;
  }

  /** Returns the access of a worker, which connects on behalf of other people. */
  public static DatabaseAccess ofWorker(Map<String, String> variables) {
    return new DatabaseAccess(variables, /* allowsEveryHost= */ false);
  }

  /** Returns the access of a command that reads for its own user. */
  public static DatabaseAccess ofLocalCommand(Map<String, String> variables) {
    return new DatabaseAccess(variables, /* allowsEveryHost= */ true);
  }

  /** Returns the driver's properties, or throws {@code PERMISSION_DENIED} for an unlisted host. */
  Properties loadProperties(DatabaseUrl url) {
    if (!allowsEveryHost && !isListed(url, variables.getOrDefault(HOSTS_VARIABLE, ""))) {
      throw new KeymineException(
          ErrorCode.PERMISSION_DENIED,
          "The worker may not connect to %s; an admin lists it in the worker's %s"
              .formatted(url.getAddress(), HOSTS_VARIABLE));
    }
    Properties properties = new Properties();
    String password =
        variables.get(url.dialect() == DatabaseUrl.Dialect.POSTGRESQL ? "PGPASSWORD" : "MYSQL_PWD");
    if (password != null) {
      properties.setProperty("password", password);
    }
    Properties file = readFile();
    file.stringPropertyNames().stream()
        .filter(key -> key.endsWith(HOSTS_SUFFIX) && isListed(url, file.getProperty(key)))
        .map(key -> key.substring(0, key.length() - HOSTS_SUFFIX.length() + 1))
        .filter(prefix -> file.getProperty(prefix + "user", url.user()).strip().equals(url.user()))
        .min(Comparator.naturalOrder())
        .ifPresent(prefix ->
            file.stringPropertyNames().stream()
                .filter(key -> key.startsWith(prefix) && !key.endsWith(HOSTS_SUFFIX))
                .forEach(key ->
                    properties.setProperty(key.substring(prefix.length()), file.getProperty(key))));
    properties.setProperty("user", url.user());
    return properties;
  }

  private static boolean isListed(DatabaseUrl url, String addresses) {
    return Arrays.stream(addresses.split(",", -1)).anyMatch(url::matchesAddress);
  }

  private Properties readFile() {
    Properties file = new Properties();
    String path = variables.get(FILE_VARIABLE);
    if (path != null) {
      try (Reader reader = Files.newBufferedReader(Path.of(path))) {
        file.load(reader);
      } catch (IOException | IllegalArgumentException e) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot read " + FILE_VARIABLE + ": " + KeymineException.describeCause(e),
            e);
      }
    }
    return file;
  }
}
