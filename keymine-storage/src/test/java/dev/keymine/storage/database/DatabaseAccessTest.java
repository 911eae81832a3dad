package dev.keymine.storage.database;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DatabaseAccessTest {
  private static final String CONNECTED = "connected";
  private static final String STORE_PASSWORD = "changeit";

  @TempDir private Path directory;

  @Test
  void appliesTheEntryThatIsFirstByName() throws IOException {
    assertThat(
            loadProperties(
                """
                freight-legacy.hosts=db0:5432
                freight-legacy.sslmode=disable
                freight.hosts=db0:5432
                freight.sslmode=require
                freight.legacy.hosts=db0:5432
                freight.legacy.password=old
                """))
        .containsEntry("sslmode", "require")
        .containsOnlyKeys("sslmode", "user");
  }

  @Test
  void ignoresAByteOrderMark() throws IOException {
    assertThat(loadProperties("\uFEFFfreight.hosts=db0:5432\r\nfreight.sslmode=require\r\n"))
        .containsEntry("sslmode", "require");
  }

  private Properties loadProperties(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("databases"), content);
    return DatabaseAccess.ofLocalCommand(Map.of(DatabaseAccess.FILE_VARIABLE, file.toString()))
        .loadProperties(DatabaseUrl.parse("postgresql://keymine@db0/freight"));
  }

  @ParameterizedTest
  @EnumSource
  void verifiesTheCertificateOfAnotherHost(Product product) throws Exception {
    boolean isPostgres = product == Product.POSTGRESQL;
    String authority = (isPostgres ? "sslrootcert=" : "serverSslCert=") + directory + "/";
    String unverified = isPostgres ? "sslmode=require" : "sslMode=trust";
    createCertificate("server");
    createCertificate("foreign");
    try (DatabaseServer server = DatabaseServer.start(product)) {
      server.execute("CREATE TABLE parcels (id int)");
      String local = server.getUrl() + "?table=parcels";
      String named = local.replace("127.0.0.1", "db.test");
      String misnamed = local.replace("127.0.0.1", "other.test");
      // Only MySQL has TLS by default, with a certificate of its own.
      List<String> outcomes = openShards("foreign", named, "", local, "", named, "sslmode=disable");
      assertRefusal(outcomes.getFirst());
      assertThat(outcomes.subList(1, outcomes.size())).containsExactly(CONNECTED, CONNECTED);

      server.enableTls(directory.resolve("server.crt"), directory.resolve("server.key"));
      assertThat(
              openShards(
                  "foreign", named, authority + "server.crt", misnamed, unverified, local, ""))
          .containsExactly(CONNECTED, CONNECTED, CONNECTED);
      assertThat(
              openShards(
                  "foreign",
                  named,
                  "",
                  named,
                  authority + "foreign.crt",
                  misnamed,
                  authority + "server.crt",
                  local,
                  "SSLMODE=verify-full",
                  // A server that received this login would deny it first.
                  named,
                  "password=wrong",
                  misnamed,
                  "password=wrong",
                  named,
                  "sslMode=",
                  named,
                  "serverSslCert="))
          .hasSize(8)
          .allSatisfy(DatabaseAccessTest::assertRefusal);
      outcomes = openShards("server", named, "", misnamed, "password=wrong");
      assertThat(outcomes.getFirst()).isEqualTo(CONNECTED);
      assertRefusal(outcomes.getLast());
    }
  }

  @Test
  void readsTheTrustStoreOnlyToVerifyAMySqlServer() throws Exception {
    Files.writeString(directory.resolve("corrupt.p12"), "not a key store");
    createCertificate("server");
    try (DatabaseServer server = DatabaseServer.start(Product.MARIADB)) {
      server.execute("CREATE TABLE parcels (id int)");
      server.enableTls(directory.resolve("server.crt"), directory.resolve("server.key"));
      String url = server.getUrl().replace("127.0.0.1", "db.test") + "?table=parcels";
      List<String> outcomes =
          openShards("corrupt", url, "sslMode=disable", url, "sslMode=trust", url, "");
      assertThat(outcomes).hasSize(3).startsWith(CONNECTED, CONNECTED);
      assertThat(outcomes.getLast()).contains("Cannot read the JVM's trust store");
    }
  }

  private static void assertRefusal(String outcome) {
    assertThat(outcome).contains("certificate", DatabaseAccess.FILE_VARIABLE);
  }

  /** Writes a self-signed certificate for {@code db.test}, its key, and a store of both. */
  private void createCertificate(String name)
      throws IOException, InterruptedException, GeneralSecurityException {
    ProcessBuilder keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool");
    keytool
        .command()
        .addAll(
            List.of(
                "-genkeypair -keyalg RSA -keysize 2048 -dname CN=%1$s -ext san=dns:db.test -alias %1$s -keystore %1$s.p12 -storepass %2$s"
                    .formatted(name, STORE_PASSWORD)
                    .split(" ")));
    assertThat(keytool.directory(directory.toFile()).start().waitFor()).isZero();
    KeyStore store =
        KeyStore.getInstance(
            directory.resolve(name + ".p12").toFile(), STORE_PASSWORD.toCharArray());
    writePem(name + ".crt", "CERTIFICATE", store.getCertificate(name).getEncoded());
    writePem(
        name + ".key",
        "PRIVATE KEY",
        store.getKey(name, STORE_PASSWORD.toCharArray()).getEncoded());
  }

  private void writePem(String fileName, String label, byte[] content) throws IOException {
    Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }

  /** Runs {@link #main} in a JVM that resolves both test names to the loopback address. */
  private List<String> openShards(String trustedName, String... urlsAndProperties)
      throws IOException, InterruptedException {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 db.test other.test\n");
    return SmallHeap.runMain(
            directory,
            List.of(
                "-Djdk.net.hosts.file=" + hosts,
                "-Djavax.net.ssl.trustStore=" + directory.resolve(trustedName + ".p12"),
                "-Djavax.net.ssl.trustStorePassword=" + STORE_PASSWORD),
            DatabaseAccessTest.class,
            Stream.concat(Stream.of(directory + "/databases"), Stream.of(urlsAndProperties))
                .toArray(String[]::new))
        .lines()
        .toList();
  }

  /** Takes a path for the file of properties. Prints a line for each URL and property. */
  public static void main(String[] arguments) throws IOException {
    DatabaseAccess access =
        DatabaseAccess.ofLocalCommand(Map.of(DatabaseAccess.FILE_VARIABLE, arguments[0]));
    for (int i = 1; i < arguments.length; i += 2) {
      DatabaseUrl url = DatabaseUrl.parse(arguments[i]);
      Files.writeString(
          Path.of(arguments[0]),
          arguments[i + 1].isEmpty()
              ? ""
              : "test.hosts=" + url.getAddress() + "\ntest." + arguments[i + 1]);
      try (DatabaseShard _ = DatabaseShard.open(url, access, /* needsLock= */ false)) {
        System.out.println(CONNECTED);
      } catch (KeymineException e) {
        System.out.println(e.getMessage());
      }
    }
  }
}
