package dev.keymine.server.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.server.protocol.Watermark;
import dev.keymine.server.state.StateCodec;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A worker's {@link Watermark}: a line with a CRC-32C, and then its {@link StateCodec} encoding. A
 * thread writes it, so no heartbeat waits for the disk. An old or missing file only detects less.
 */
public final class WatermarkFile implements AutoCloseable {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final int SECTOR_BYTES = 512;
  private static final System.Logger LOGGER = System.getLogger(WatermarkFile.class.getName());

  private final Path path;
  private final Semaphore changes = new Semaphore(0);
  private final Thread writer;
  private volatile @Nullable Watermark watermark;
  private volatile boolean closed;

  public WatermarkFile(Path path) {
    this.path = path;
    Watermark stored = readWatermark();
    watermark = stored;
    writer = Thread.ofPlatform().daemon().name("watermark").unstarted(() -> writeChanges(stored));
    writer.start();
  }

  public @Nullable Watermark findWatermark() {
    return watermark;
  }

  void setWatermark(Watermark next) {
    watermark = next;
    changes.release();
  }

  /** Writes the latest watermark, unless the disk hangs. */
  @Override
  public void close() {
    closed = true;
    changes.release();
    try {
      var _ = writer.join(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private @Nullable Watermark readWatermark() {
    if (Files.notExists(path)) {
      return null;
    }
    try {
      String content = Files.readString(path);
      String encoded = content.substring(content.indexOf('\n') + 1);
      if (!content.stripLeading().equals(prependChecksum(encoded).stripLeading())) {
        throw new IOException("its checksum is wrong");
      }
      return StateCodec.decodeValue(encoded.getBytes(StandardCharsets.UTF_8), Watermark.class);
    } catch (IOException | KeymineException e) {
      LOGGER.log(Level.WARNING, "Replacing the unreadable watermark file " + path + ": " + e);
      return null;
    }
  }

  /** After a failure, the next heartbeat repeats the write. */
  private void writeChanges(@Nullable Watermark initial) {
    Watermark stored = initial;
    boolean hasFailed = false;
    boolean isLastWrite = false;
    while (!isLastWrite) {
      changes.acquireUninterruptibly();
      changes.drainPermits();
      isLastWrite = closed;
      Watermark latest = watermark;
      if (latest != null && !latest.equals(stored)) {
        try {
          writeWatermark(latest);
          stored = latest;
          hasFailed = false;
        } catch (IOException e) {
          LOGGER.log(hasFailed ? Level.DEBUG : Level.WARNING, "Cannot write " + path + ": " + e);
          hasFailed = true;
        }
        Futures.sleep(closed ? Duration.ZERO : WRITE_INTERVAL);
      }
    }
  }

  /** Overwrites a file of one sector in place, which is atomic and works on a full disk. */
  private void writeWatermark(Watermark latest) throws IOException {
    String encoded = new String(StateCodec.encodeValue(latest), StandardCharsets.UTF_8);
    int paddingLength = Math.max(0, SECTOR_BYTES - prependChecksum(encoded).length());
    String content = prependChecksum(encoded + " ".repeat(paddingLength));
    byte[] bytes = content.getBytes(StandardCharsets.UTF_8);
    if (bytes.length == SECTOR_BYTES && path.toFile().length() == SECTOR_BYTES) {
      Files.write(path, bytes, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    } else {
      DurableFiles.writeString(path, content);
    }
  }

  private static String prependChecksum(String encoded) {
    CRC32C checksum = new CRC32C();
    checksum.update(encoded.getBytes(StandardCharsets.UTF_8));
    return "%10d\n%s".formatted(checksum.getValue(), encoded);
  }
}
