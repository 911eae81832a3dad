package dev.keymine.api.snapshot;

import dev.keymine.storage.spi.InputOptions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a user asks of the upload of one file.
 *
 * @param lifetimeMillis how long after the upload the snapshot expires
 */
public record UploadRequest(
    String snapshotName,
    String fileName,
    long sizeBytes,
    long lifetimeMillis,
    InputOptions inputOptions,
    List<String> readers,
    @Nullable String requestId) {
  public static final Duration DEFAULT_LIFETIME = Duration.ofDays(7);
  public static final Duration MAX_LIFETIME = Duration.ofDays(365);
}
