package dev.keymine.testing.analysts;

import dev.keymine.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * The resources of a node on this machine. {@code heapBytes} are those that survive a full
 * collection.
 */
record NodeUsage(
    long heapBytes, long threadCount, long socketCount, long openFileCount, long diskBytes) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

  static NodeUsage measureUsage(LocalCluster.Node node) throws IOException {
    String pid = Objects.requireNonNull(node.pid(), node.id() + " is not running").toString();
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                pid,
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String histogram = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new IOException("jcmd returned no histogram for pid=" + pid + ": " + histogram);
    }
    List<Path> descriptors = listDirectory(Path.of("/proc", pid, "fd"));
    long socketCount = descriptors.stream().filter(NodeUsage::isSocket).count();
    return new NodeUsage(
        Long.parseLong(total.group(1)),
        listDirectory(Path.of("/proc", pid, "task")).size(),
        socketCount,
        descriptors.size() - socketCount,
        FileUtils.sizeOfDirectory(node.stateDirectory().toFile()));
  }

  String formatColumns() {
    return "heap=%6.1f MB threads=%3d sockets=%3d files=%3d disk=%6.2f MB"
        .formatted(heapBytes / 1e6, threadCount, socketCount, openFileCount, diskBytes / 1e6);
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }

  private static boolean isSocket(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (IOException closed) {
      return false;
    }
  }
}
