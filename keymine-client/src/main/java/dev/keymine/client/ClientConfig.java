package dev.keymine.client;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@code client.properties} file.
 *
 * @param coordinators base URLs without a trailing slash
 * @param caCertificate the PEM file that signs the coordinators' certificates, or null for the
 *     JDK's trust store
 */
public record ClientConfig(List<String> coordinators, String token, @Nullable Path caCertificate) {
  public ClientConfig {
    coordinators = coordinators.stream().map(ClientConfig::normalizeUrl).toList();
    if (!token.chars().allMatch(character -> character > ' ' && character < 0x7F)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "The token must be printable ASCII without spaces");
    }
  }

  /** Reads {@code file}. A non-null {@code token} replaces the one in the file. */
  public static ClientConfig load(Path file, @Nullable String token) throws IOException {
    if (Files.isDirectory(file)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, file + " is a directory; give its client.properties file");
    }
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    String caCertificate = properties.getProperty("ca_certificate", "").strip();
    return new ClientConfig(
        List.of(getRequired(properties, "coordinators", file).split(",", -1)),
        token != null ? token : getRequired(properties, "token", file),
        caCertificate.isEmpty() ? null : file.toAbsolutePath().resolveSibling(caCertificate));
  }

  /** Returns the text that {@link #load} reads. */
  public String format() throws IOException {
    Properties properties = new Properties();
    properties.setProperty("coordinators", String.join(",", coordinators));
    properties.setProperty("token", token);
    if (caCertificate != null) {
      properties.setProperty("ca_certificate", caCertificate.toString());
    }
    StringWriter text = new StringWriter();
    properties.store(text, null);
    return text.toString().replace("\\:", ":");
  }

  @Override
  public String toString() {
    return "ClientConfig" + coordinators;
  }

  /** Refuses a URL over which the token would leave this machine in clear text. */
  static String normalizeUrl(String text) {
    URI url;
    try {
      url = URI.create(text.strip());
    } catch (IllegalArgumentException failure) {
      url = URI.create("");
    }
    String host = url.getHost();
    if (host == null
        || !("https".equals(url.getScheme())
            || ("http".equals(url.getScheme())
                && host.matches("localhost|127(\\.\\d+){3}|\\[(::|(0:){7})1]")))) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Coordinator URL '" + text + "' must be https://HOST:PORT, or http:// on loopback");
    }
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  private static String getRequired(Properties properties, String key, Path file) {
    String value = properties.getProperty(key, "").strip();
    if (value.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, file + " does not set '" + key + "'");
    }
    return value;
  }
}
