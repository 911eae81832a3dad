package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a test that leaves a virtual thread or a compute thread running. It uses a flight
 * recording, because a dump of running virtual threads can crash JDK 25.0.3.
 */
final class EngineThreadCheck implements BeforeEachCallback, AfterEachCallback {
  private static final String START_EVENT = "jdk.VirtualThreadStart";
  private static final String END_EVENT = "jdk.VirtualThreadEnd";

  private Recording recording;
  private long initialComputeThreadCount;

  @Override
  public void beforeEach(ExtensionContext context) {
    initialComputeThreadCount = countComputeThreads();
    recording = new Recording();
    recording.enable(START_EVENT).withoutStackTrace();
    recording.enable(END_EVENT).withoutStackTrace();
    recording.start();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    try {
      FaultyCluster.waitUntil(
          "the compute threads have ended",
          () -> countComputeThreads() <= initialComputeThreadCount);
      FaultyCluster.waitUntil("the virtual threads have ended", this::haveVirtualThreadsEnded);
    } finally {
      recording.close();
    }
  }

  private static long countComputeThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("compute-"))
        .count();
  }

  private boolean haveVirtualThreadsEnded() {
    Set<Long> startedIds = new HashSet<>();
    Set<Long> endedIds = new HashSet<>();
    try {
      Path file = Files.createTempFile("keymine-threads-", ".jfr");
      recording.dump(file);
      for (RecordedEvent event : RecordingFile.readAllEvents(file)) {
        (event.getEventType().getName().equals(START_EVENT) ? startedIds : endedIds)
            .add(event.getLong("javaThreadId"));
      }
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(startedIds).as("recorded virtual threads").isNotEmpty();
    return endedIds.containsAll(startedIds);
  }
}
