package dev.keymine.testing.history.record;

import dev.keymine.client.json.JsonObject;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A history as a file with one JSON object per line, in the order in which the events ended. */
public final class HistoryFile implements Closeable {
  private final Writer writer;
  // The offset makes the times comparable with the nodes' logs.
  private final long offsetMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  public HistoryFile(Path file) throws IOException {
    writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
  }

  public static List<Event> readEvents(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines
          .map(line -> Event.parseJson(JsonObject.parse(line.getBytes(StandardCharsets.UTF_8))))
          .toList();
    }
  }

  public long getTimeMicros() {
    return offsetMicros + System.nanoTime() / 1000;
  }

  public synchronized void appendEvent(Event event) {
    try {
      writer.append(event.toJson().format()).append('\n').flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Records an event of the test itself, which began at {@code startMicros} and ends now. */
  public void appendInterval(
      Operation operation, String subject, long startMicros, JsonObject details) {
    appendEvent(
        new Event(
            operation,
            "test",
            subject,
            startMicros,
            getTimeMicros(),
            Event.OK,
            details,
            new JsonObject()));
  }

  public void appendMarker(Operation operation, String subject) {
    appendInterval(operation, subject, getTimeMicros(), new JsonObject());
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
