package dev.keymine.testsupport;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary server on a loopback port, with the database {@code freight} and an administrator
 * without a password. It ends with this process.
 */
public final class DatabaseServer implements AutoCloseable {
  public static final String DATABASE = "freight";

  /** The servers that {@code .ci/run} installs. */
  public enum Product {
    POSTGRESQL,
    MYSQL,
    MARIADB
  }

  private final Product product;
  private final Path directory = Files.createTempDirectory("keymine-database-");
  private final int port = Ports.reservePort();
  private final Thread shutdownHook = new Thread(this::deleteServer);
  private @Nullable Process process;
  private List<String> tlsOptions = List.of();

  private DatabaseServer(Product product) throws IOException {
    this.product = product;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    // PostgreSQL refuses to run as root.
    if (product == Product.POSTGRESQL && isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
  }

  /** Starts a new server, or skips the test if {@code product} is not installed. */
  public static DatabaseServer start(Product product) {
    try {
      DatabaseServer server = new DatabaseServer(product);
      server.initializeData();
      server.startProcess();
      try (Connection connection = server.connect("");
          Statement statement = connection.createStatement()) {
        statement.execute(
            "CREATE DATABASE "
                + DATABASE
                + (product == Product.POSTGRESQL ? "" : " CHARACTER SET utf8mb4"));
      }
      return server;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Starts a standby of this PostgreSQL server. */
  public DatabaseServer startStandby() throws IOException {
    DatabaseServer standby = new DatabaseServer(product);
    standby.runProgram(
        "pg_basebackup", "-h127.0.0.1", "-p" + port, "-Upostgres", "-Ddata", "-R", "-N", "-cfast");
    standby.startProcess();
    return standby;
  }

  public String getAddress() {
    return "127.0.0.1:" + port;
  }

  public String getAdministrator() {
    return product == Product.POSTGRESQL ? "postgres" : "root";
  }

  /** Returns the URL by which Keymine reads this server as {@code user}. */
  public String getUrl(String user) {
    return "%s://%s@%s/%s"
        .formatted(product.name().toLowerCase(Locale.ROOT), user, getAddress(), DATABASE);
  }

  public String getUrl() {
    return getUrl(getAdministrator());
  }

  public Connection connect() throws SQLException {
    return connect(DATABASE);
  }

  /** Runs statements that semicolons separate. */
  public void execute(String sql) {
    var _ = queryRows(sql);
  }

  /** Returns the rows of all statements in {@code sql}, with a bar between the values. */
  public List<String> queryRows(String sql) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      List<String> rows = new ArrayList<>();
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        for (ResultSet result = statement.getResultSet(); hasRows && result.next(); ) {
          List<String> values = new ArrayList<>();
          while (values.size() < result.getMetaData().getColumnCount()) {
            values.add(Objects.toString(result.getString(values.size() + 1), ""));
          }
          rows.add(String.join("|", values));
        }
      }
      return rows;
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  public long queryNumber(String sql) {
    return Long.parseLong(queryRows(sql).getFirst());
  }

  /** Returns the statement of each other client's session, which is empty if it is idle. */
  public List<String> listSessions() {
    return queryRows(
        product == Product.POSTGRESQL
            ? "SELECT CASE state WHEN 'active' THEN query END FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
            : "SELECT info FROM information_schema.processlist WHERE id <> CONNECTION_ID() AND command <> 'Daemon'");
  }

  /** Sends SIGKILL to the server's processes. */
  public void killProcess() {
    if (process != null) {
      List<ProcessHandle> children = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
      process = null;
    }
  }

  /** Restarts the server with a certificate and its key, which are files in PEM. */
  public void enableTls(Path certificate, Path key) throws IOException {
    Path ownCertificate = Files.copy(certificate, directory.resolve("server.crt"));
    Path ownKey = Files.copy(key, directory.resolve("server.key"));
    Files.setOwner(ownKey, Files.getOwner(directory));
    Files.setPosixFilePermissions(ownKey, PosixFilePermissions.fromString("rw-------"));
    tlsOptions =
        product == Product.POSTGRESQL
            ? List.of("-l", "-cssl_cert_file=" + ownCertificate, "-cssl_key_file=" + ownKey)
            : List.of("--ssl-cert=" + ownCertificate, "--ssl-key=" + ownKey);
    killProcess();
    startProcess();
  }

  /** Starts the server on its data, and returns once it accepts connections. */
  public void startProcess() throws IOException {
    List<String> command =
        switch (product) {
          case POSTGRESQL ->
              createCommand(
                  "postgres",
                  "-Ddata",
                  "-F",
                  "-h127.0.0.1",
                  "-p" + port,
                  "-k",
                  "",
                  "-cmax_prepared_transactions=64",
                  "-cdynamic_shared_memory_type=mmap");
          case MYSQL ->
              createMySqlCommand(
                  "mysqld", "--mysqlx=OFF", "--performance-schema=OFF", "--sync-binlog=0");
          case MARIADB -> createMySqlCommand("mariadbd", "--log-bin=binlog", "--server-id=" + port);
        };
    command.addAll(tlsOptions);
    Process started = launchProgram(command);
    process = started;
    Conditions.waitUntil(() -> !started.isAlive() || acceptsConnections());
    checkSuccess(started.isAlive());
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    deleteServer();
  }

  private void deleteServer() {
    if (process != null && product == Product.POSTGRESQL) {
      // Unlike SIGKILL, this removes the shared memory.
      runProgram("pg_ctl", "stop", "-Ddata", "-mimmediate");
    }
    killProcess();
    try (Stream<Path> paths = Files.walk(directory)) {
      paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void initializeData() throws IOException {
    String data = "--datadir=" + directory.resolve("data");
    switch (product) {
      case POSTGRESQL -> {
        runProgram(
            "initdb",
            "--no-sync",
            "--auth=trust",
            "--encoding=UTF8",
            "--locale=C.UTF-8",
            "-Upostgres",
            "-Ddata");
        Files.writeString(
            directory.resolve("data/pg_hba.conf"),
            "host all,replication postgres 127.0.0.1/32 trust\nhost all guarded 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n");
      }
      case MYSQL ->
          runProgram(
              "mysqld",
              "--no-defaults",
              "--initialize-insecure",
              data,
              "--innodb-redo-log-capacity=8M");
      case MARIADB ->
          runProgram(
              "mariadb-install-db",
              "--no-defaults",
              data,
              "--auth-root-authentication-method=normal",
              "--skip-test-db");
    }
  }

  private List<String> createMySqlCommand(String program, String... options) {
    List<String> command =
        createCommand(
            program,
            "--no-defaults",
            "--datadir=" + directory.resolve("data"),
            "--socket=" + directory.resolve("socket"),
            "--tmpdir=" + directory,
            "--bind-address=127.0.0.1",
            "--port=" + port,
            "--innodb-flush-log-at-trx-commit=2",
            "--innodb-use-native-aio=0",
            "--user=" + System.getProperty("user.name"));
    command.addAll(List.of(options));
    return command;
  }

  private List<String> createCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>(List.of("setpriv"));
    if (product == Product.POSTGRESQL && isRoot()) {
      command.addAll(List.of("--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(findProgram(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Debian's {@code mysqld} is MariaDB, so MySQL is only where {@code KEYMINE_MYSQL} says. */
  private Path findProgram(String program) {
    Stream<String> directories =
        switch (product) {
          case POSTGRESQL ->
              IntStream.range(15, 30)
                  .mapToObj(version -> "/usr/lib/postgresql/" + version + "/bin");
          case MYSQL ->
              Stream.ofNullable(System.getenv("KEYMINE_MYSQL")).map(prefix -> prefix + "/bin");
          case MARIADB -> Stream.of("/usr/sbin", "/usr/bin");
        };
    Optional<Path> path =
        directories.map(name -> Path.of(name, program)).filter(Files::isExecutable).findFirst();
    Prerequisites.requireProgram(
        path.isPresent(), program + " is not installed; .ci/run shows how to install " + product);
    return path.orElseThrow();
  }

  private void runProgram(String program, String... arguments) {
    checkSuccess(launchProgram(createCommand(program, arguments)).onExit().join().exitValue() == 0);
  }

  private Process launchProgram(List<String> command) {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("PG") || name.startsWith("MYSQL"));
    // Concurrent installations of MariaDB delete each other's temporary tables.
    builder.environment().put("TMPDIR", directory.toString());
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkSuccess(boolean succeeded) {
    try {
      if (!succeeded) {
        throw new IOException(product + " failed: " + Files.readString(directory.resolve("log")));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean acceptsConnections() {
    try (Connection _ = connect("")) {
      return true;
    } catch (SQLException starting) {
      return false;
    }
  }

  public Connection connect(String database) throws SQLException {
    System.setProperty("mariadb.logging.disable", "true");
    String url =
        product == Product.POSTGRESQL
            ? "jdbc:postgresql://%s/%s?preferQueryMode=simple"
            : "jdbc:mariadb://%s/%s?allowMultiQueries=true&allowPublicKeyRetrieval=true";
    return DriverManager.getConnection(
        String.format(url, getAddress(), database), getAdministrator(), "");
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
