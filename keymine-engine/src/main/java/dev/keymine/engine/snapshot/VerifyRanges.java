package dev.keymine.engine.snapshot;

import dev.keymine.common.Futures;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.Storage;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * Fails with {@code SHARD_UNAVAILABLE} unless one version of a local file has the checksums of all
 * its ranges. They were scanned at different times, and possibly from different workers' copies.
 *
 * @param rangesByFile for each file, the shards into which it is divided
 */
public record VerifyRanges(List<List<Shard>> rangesByFile, TableSchema schema)
    implements Request<Acknowledgement> {
  /** Applies to the files of a request, and to the ranges of each. */
  private static final int MAX_CONCURRENT_COUNT = 4;

  void verifyFiles(Storage storage) {
    Futures.runForEach(rangesByFile, MAX_CONCURRENT_COUNT, ranges -> verifyFile(storage, ranges));
  }

  private void verifyFile(Storage storage, List<Shard> ranges) {
    DataFile file = storage.openFile(Objects.requireNonNull(ranges.getFirst().file()));
    Object initialVersion = file.getVersion();
    List<String> checksums =
        Futures.mapConcurrently(
            ranges,
            MAX_CONCURRENT_COUNT,
            range ->
                ShardChecksums.computeChecksum(
                    storage, Objects.requireNonNull(range.file()), schema));
    if (!checksums.equals(ranges.stream().map(Shard::checksum).toList())
        || !file.getVersion().equals(initialVersion)) {
      throw InputErrors.createUnavailable(
          file,
          new IOException("the file changed while it was read, or the workers' copies differ"));
    }
  }
}
