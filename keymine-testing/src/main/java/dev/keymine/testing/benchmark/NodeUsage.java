package dev.keymine.testing.benchmark;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What Linux reports of a running node. {@code peakResidentBytes} includes shared pages. */
public record NodeUsage(String id, long peakResidentBytes, long threadCount, long socketCount) {
  public static NodeUsage read(String id, long pid) throws IOException {
    Path directory = Path.of("/proc", Long.toString(pid));
    List<String> status = Files.readAllLines(directory.resolve("status"));
    return new NodeUsage(
        id,
        parseField(status, "VmHWM:") << 10,
        parseField(status, "Threads:"),
        countSockets(directory.resolve("fd")));
  }

  static Duration readCpuTime(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow(() -> new IllegalStateException("The node with pid=" + pid + " has exited"));
  }

  private static long parseField(List<String> status, String name) {
    String line = status.stream().filter(text -> text.startsWith(name)).findFirst().orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }

  private static long countSockets(Path descriptorDirectory) throws IOException {
    long socketCount = 0;
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(descriptorDirectory)) {
      for (Path descriptor : descriptors) {
        socketCount += isSocket(descriptor) ? 1 : 0;
      }
    }
    return socketCount;
  }

  private static boolean isSocket(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (NoSuchFileException closedSinceListing) {
      return false;
    }
  }
}
