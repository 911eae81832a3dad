package dev.keymine.cli.cluster;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.rpc.security.CredentialFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** What {@code cluster start} remembers between runs. */
record ClusterFile(ClusterSettings settings, List<CoordinatorAddress> coordinators) {
  private static final String NAME = "cluster.properties";
  private static final String VERSION = "1";

  // Below the ephemeral range, so that no outbound connection takes a stopped coordinator's port.
  private static final int MIN_PORT = 12_000;
  private static final int MAX_PORT = 32_000;

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(NAME));
  }

  static ClusterFile allocatePorts(ClusterSettings settings) throws IOException {
    Set<Integer> ports = new LinkedHashSet<>();
    while (ports.size() < 2 * settings.coordinatorCount()) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      if (isFree(port)) {
        ports.add(port);
      }
    }
    Iterator<Integer> remaining = ports.iterator();
    List<CoordinatorAddress> coordinators = new ArrayList<>();
    while (remaining.hasNext()) {
      coordinators.add(
          new CoordinatorAddress(
              "coordinator-" + coordinators.size(),
              "127.0.0.1",
              remaining.next(),
              remaining.next()));
    }
    return new ClusterFile(settings, coordinators);
  }

  static ClusterFile readFrom(Path directory) throws IOException {
    OptionChecks.require(
        existsIn(directory),
        directory
            + " holds no cluster; 'cluster start' creates one from --data-root and --workers");
    Path file = directory.resolve(NAME);
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    String version = properties.getProperty("version");
    OptionChecks.require(
        VERSION.equals(version), file + " has version=" + version + ", expected " + VERSION);
    return new ClusterFile(
        ClusterSettings.parseProperties(properties),
        CoordinatorAddress.parseList(properties.getProperty("coordinators", "")));
  }

  void writeTo(Path directory) throws IOException {
    Properties properties = settings.toProperties();
    properties.setProperty("version", VERSION);
    properties.setProperty("coordinators", CoordinatorAddress.formatList(coordinators));
    StringWriter text = new StringWriter();
    properties.store(text, "Written by keymine cluster start");
    Path temporaryFile = directory.resolve(NAME + ".new");
    Files.deleteIfExists(temporaryFile);
    CredentialFiles.createPrivateFile(temporaryFile, text.toString());
    Files.move(temporaryFile, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean isFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (BindException e) {
      return false;
    }
  }
}
