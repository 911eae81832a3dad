package dev.keymine.report.format;

import dev.keymine.testsupport.Prerequisites;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A temporary PostgreSQL server from Debian's package, reachable only by its Unix socket. */
final class PostgresServer implements AutoCloseable {
  private static final Path INSTALLATION_ROOT = Path.of("/usr/lib/postgresql");

  private final Path binaryDirectory;
  private final Path directory;

  private PostgresServer(Path binaryDirectory, Path directory) {
    this.binaryDirectory = binaryDirectory;
    this.directory = directory;
  }

  /** Starts a server under {@code directory}, or skips the test if none is installed. */
  static PostgresServer start(Path directory) throws IOException {
    Optional<Path> binaryDirectory =
        IntStream.range(15, 30)
            .mapToObj(version -> INSTALLATION_ROOT.resolve(version + "/bin"))
            .filter(path -> Files.isExecutable(path.resolve("initdb")))
            .findFirst();
    Prerequisites.requireProgram(
        binaryDirectory.isPresent(),
        "PostgreSQL 15 or later is not installed (apt-get install postgresql)");
    if (isRoot()) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    PostgresServer server = new PostgresServer(binaryDirectory.orElseThrow(), directory);
    server.runProgram(
        "", "initdb", "--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C", "-D", "data");
    server.runProgram(
        "", "pg_ctl", "start", "-D", "data", "-l", "log", "-o", "-F -h '' -k " + directory);
    return server;
  }

  /** Runs {@code sql} in a transaction that is rolled back, and returns the rows as text. */
  String runScript(String sql) throws IOException {
    return runProgram(
        "SET client_min_messages = error; BEGIN;\n" + sql + "\nROLLBACK;",
        "psql",
        "-XAtq",
        "-v",
        "ON_ERROR_STOP=1",
        "-h",
        directory.toString(),
        "-d",
        "postgres");
  }

  @Override
  public void close() throws IOException {
    runProgram("", "pg_ctl", "stop", "-D", "data", "-m", "immediate");
  }

  private String runProgram(String input, String program, String... arguments) throws IOException {
    // The server refuses to run as root.
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(binaryDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    Process process = builder.start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(program + " failed: " + output);
    }
    return output;
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
