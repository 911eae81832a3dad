package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.SplitSource;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.run.EncodingDriver;
import dev.keymine.engine.job.WorkerCapacity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A driver's handle on the encoded snapshot. Only {@link #locateSplits} starts an encoding run. */
public final class EncodedTable implements SplitSource {
  /**
   * After so many in a row, the driver controls the run, since a link of the controller may be at
   * fault.
   */
  private static final int MAX_ABORTED_RUN_COUNT = 2;

  private final AtomicInteger abortedRunCount = new AtomicInteger();
  private final JobContext job;
  private final WorkerClient client;
  final TableCopies copies;
  private volatile @Nullable Encoding encoding;

  /** New codes, which take effect only once all work on the old ones has ended. */
  private volatile @Nullable Encoding replacement;

  private volatile UnaryOperator<Encoding> extension = UnaryOperator.identity();

  EncodedTable(JobContext job, WorkerClient client, TableCopies copies) {
    this.job = job;
    this.client = client;
    this.copies = copies;
  }

  /** Encodes the shards that no live worker has encoded. */
  @Override
  public void locateSplits(List<WorkerCapacity> workers) {
    Encoding previous = encoding;
    Encoding current = copies.locateEncoding(previous, () -> encodeShards(workers));
    current.receivedBytesByWorker().forEach(job.statistics::countReceivedBytes);
    current = extension.apply(current);
    if (previous == null || previous.id().equals(current.id())) {
      if (previous == null) {
        job.statistics.addCount("reused_encoded_shards", current.reusedShardCount());
      }
      encoding = current;
    } else {
      replacement = current;
    }
  }

  private Encoding encodeShards(List<WorkerCapacity> workers) {
    try {
      Encoding result =
          EncodingDriver.ensureEncoded(
              client,
              job.driverId,
              job.tag,
              job.snapshot,
              workers,
              abortedRunCount.get() >= MAX_ABORTED_RUN_COUNT);
      abortedRunCount.set(0);
      return result;
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE && e.getFailure().peerId() != null) {
        abortedRunCount.incrementAndGet();
      }
      throw e;
    }
  }

  @Override
  public String getDataId() {
    return getEncoding().id();
  }

  @Override
  public String getReaderId(int shardIndex) {
    return getEncoding().shardWorkerIds().get(shardIndex);
  }

  @Override
  public void checkUnchanged() {
    if (replacement != null) {
      throw new EncodingReplacedException();
    }
  }

  /**
   * Runs {@code work}, and runs it again whenever a fault replaces the encoding, since the codes
   * that it has read are then invalid.
   */
  public <T> T runOnOneEncoding(Supplier<T> work) {
    while (true) {
      try {
        return work.get();
      } catch (EncodingReplacedException e) {
        encoding = Objects.requireNonNull(replacement);
        replacement = null;
        job.statistics.addCount("encodings_replaced", 1);
      }
    }
  }

  /**
   * Makes the job see each encoding as {@code extension} returns it. It runs whenever the shards
   * have been assigned to their holders, and may throw to cause a retry.
   */
  public void setExtension(UnaryOperator<Encoding> extension) {
    this.extension = extension;
  }

  /** Returns the encoding. {@link AttemptRunner#awaitSplits} must have returned. */
  public Encoding getEncoding() {
    return Objects.requireNonNull(encoding);
  }

  /** Returns the encoding, or null if the job stopped before it had one. */
  public @Nullable Encoding findEncoding() {
    return encoding;
  }

  /** Returns the width in bits of the codes of each of {@code columnIndexes}. */
  public int[] getCodeBits(int[] columnIndexes) {
    int[] codeBits = new int[columnIndexes.length];
    for (int i = 0; i < codeBits.length; i++) {
      codeBits[i] = getEncoding().columns().get(columnIndexes[i]).codeBits();
    }
    return codeBits;
  }
}
