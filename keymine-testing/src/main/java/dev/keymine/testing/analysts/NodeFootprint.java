package dev.keymine.testing.analysts;

import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.testing.benchmark.NodeUsage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * The resources of a node on this machine. {@code heapBytes} are those that survive a full
 * collection.
 */
record NodeFootprint(
    long heapBytes, long threadCount, long socketCount, long openFileCount, long diskBytes) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

  /** Dead space that the collector did not compact. */
  private static final Pattern HISTOGRAM_FILLER =
      Pattern.compile("(\\d+) +\\S*jdk.internal.vm.Filler");

  static NodeFootprint measureUsage(LocalCluster.Node node) throws IOException {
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
    NodeUsage usage = NodeUsage.read(node.id(), Long.parseLong(pid));
    return new NodeFootprint(
        Long.parseLong(total.group(1))
            - HISTOGRAM_FILLER
                .matcher(histogram)
                .results()
                .mapToLong(filler -> Long.parseLong(filler.group(1)))
                .sum(),
        usage.threadCount(),
        usage.socketCount(),
        countDescriptors(pid) - usage.socketCount(),
        FileUtils.sizeOfDirectory(node.stateDirectory().toFile()));
  }

  String formatColumns() {
    return "heap=%6.1f MB threads=%3d sockets=%3d files=%3d disk=%6.2f MB"
        .formatted(heapBytes / 1e6, threadCount, socketCount, openFileCount, diskBytes / 1e6);
  }

  private static long countDescriptors(String pid) throws IOException {
    try (Stream<Path> entries = Files.list(Path.of("/proc", pid, "fd"))) {
      return entries.count();
    }
  }
}
