package dev.keymine.engine.driver;

import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.run.EncodingDriver;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.Shard;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A driver's handle on the encoded snapshot. {@link #awaitEncoding} encodes it, and {@link
 * #retryAttempt} encodes again what a fault has lost. No other method of a session starts an
 * encoding run.
 */
public final class EncodedTable {
  public final ShardHolders holders;

  final TableCopies copies;
  private final ClusterSession session;
  private final RetryPolicy retryPolicy;
  private final boolean waitsForShards;

  /** Present if the session reads only files, so that its encoding has no codes. */
  private final @Nullable FileLocator files;

  /** Held while the workers confirm or restore the encoding, which concurrent attempts share. */
  private final Semaphore encodingPermit = new Semaphore(1);

  private volatile @Nullable Encoding encoding;

  /** New codes, which take effect only once all work on the old ones has ended. */
  private volatile @Nullable Encoding replacement;

  /** Whether no fault has occurred since the workers confirmed that they have {@link #encoding}. */
  private volatile boolean confirmed;

  /** Whether the job is held for an absent worker, and not for a changed file. */
  private volatile boolean heldForWorkers;

  /** Whether the job is held for a file that an attempt reads, although its codes are intact. */
  private volatile boolean heldForReads;

  private volatile UnaryOperator<Encoding> extension = UnaryOperator.identity();

  EncodedTable(ClusterSession session, boolean waitsForShards, @Nullable FileLocator files) {
    this.files = files;
    this.session = session;
    this.waitsForShards = waitsForShards;
    retryPolicy = new RetryPolicy(session.statistics, session.log);
    holders = new ShardHolders(session.snapshot);
    copies = new TableCopies(session, holders);
  }

  /**
   * Blocks until every shard is encoded on a live worker. Without a cached encoding, this reads and
   * encodes the whole table.
   */
  public void awaitEncoding() {
    retryAttempt(this::getEncoding);
  }

  /**
   * Runs {@code attempt} until it succeeds. After each fault, the shards that were lost are encoded
   * again first, and the job is held while a shard has no reachable copy.
   *
   * @throws EncodingReplacedException if the codes have changed; see {@link #runOnOneEncoding}
   */
  public <T> T retryAttempt(Supplier<T> attempt) {
    return retryAttempt(attempt, session.options.readsRowValues());
  }

  private <T> T retryAttempt(Supplier<T> attempt, boolean readsFiles) {
    AtomicBoolean lacksFile = new AtomicBoolean();
    try {
      return retryPolicy.retryAttempt(
          () -> {
            Futures.runWithPermits(encodingPermit, 1, this::confirmEncoding);
            try {
              return attempt.get();
            } catch (ShardsUnreachableException e) {
              lacksFile.set(readsFiles);
              throw e;
            }
          },
          failure -> {
            holdJob(failure);
            if (lacksFile.get()) {
              heldForReads = !heldForWorkers;
            }
          },
          () -> {
            confirmed = false;
            session.workers.pingSilentWorkers();
          });
    } finally {
      if (lacksFile.get()) {
        heldForReads = false;
        session.statistics.clearUnreachableShards();
      }
    }
  }

  /** As {@link #retryAttempt}, for an attempt that reads a shard file in any kind of job. */
  public <T> T retryFileRead(Supplier<T> attempt) {
    return retryAttempt(attempt, /* readsFiles= */ true);
  }

  /**
   * Returns whether the job is held while live workers cannot read any copy of {@code shard}.
   * Nobody can put back the file of an upload.
   */
  public boolean waitsForFile(Shard shard) {
    return waitsForShards
        && shard.locations().stream()
            .noneMatch(location -> location.path().startsWith(Upload.PATH_PREFIX));
  }

  /** Moves the rows of lost workers to other senders, or throws; it does not retry. */
  public void reassignLostRows() {
    confirmed = false;
    Futures.runWithPermits(encodingPermit, 1, this::confirmEncoding);
  }

  /** As {@link #retryAttempt}, for an attempt that reads no shard, and so waits for none. */
  public void retryWithoutShards(Runnable attempt) {
    retryPolicy.retryAttempt(
        () -> {
          attempt.run();
          return attempt;
        },
        this::holdJob,
        () -> {});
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
        session.statistics.addCount("encodings_replaced", 1);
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

  /** Returns the encoding. {@link #awaitEncoding} must have returned. */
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

  /** Sends each worker a request about its shards, until all have answered. */
  public <R> List<R> callShardHolders(Function<int[], Request<R>> createRequest) {
    return retryAttempt(() -> session.stages.queryTable(createRequest));
  }

  private void holdJob(ShardsUnreachableException failure) {
    if (!waitsForShards) {
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "No reachable copy of shards " + failure.getShardIds(),
          failure);
    }
    heldForWorkers =
        !coversAllShards(session.workers.getMembers())
            || !coversAllShards(session.workers.listReachableWorkers());
    session.statistics.setUnreachableShards(
        failure.getShardIds(),
        !heldForWorkers && !failure.hasIsolatedWorker() && !session.workers.hasSilentWorkers(),
        failure.getHoldCauses());
  }

  private boolean coversAllShards(List<WorkerCapacity> candidates) {
    Set<String> workerIds = new HashSet<>();
    candidates.forEach(worker -> workerIds.add(worker.workerId()));
    return session.snapshot.shards().stream()
        .allMatch(shard ->
            shard.locations().stream()
                .anyMatch(location -> workerIds.contains(location.workerId())));
  }

  private void confirmEncoding() {
    if (!confirmed && replacement == null) {
      ensureEncoded(session.workers.refreshMembers());
    }
    if (replacement != null) {
      throw new EncodingReplacedException();
    }
  }

  private void ensureEncoded(List<WorkerCapacity> workers) {
    // Encoding again can take minutes, and the leader would replace a driver that stays held.
    if (heldForWorkers && coversAllShards(workers)) {
      heldForWorkers = false;
      session.statistics.clearUnreachableShards();
    }
    Encoding previous = encoding;
    Encoding current =
        copies.locateEncoding(
            previous,
            () ->
                files != null
                    ? files.locateFiles(workers)
                    : EncodingDriver.ensureEncoded(
                        session.client.getTransport(),
                        session.context.config().workerId(),
                        session.tag,
                        session.snapshot,
                        workers));
    current.receivedBytesByWorker().forEach(session.statistics::countReceivedBytes);
    current = extension.apply(current);
    if (previous == null || previous.id().equals(current.id())) {
      if (previous == null) {
        session.statistics.addCount("reused_encoded_shards", current.reusedShardCount());
      }
      encoding = current;
    } else {
      replacement = current;
    }
    confirmed = true;
    if (!heldForReads) {
      session.statistics.clearUnreachableShards();
    }
  }
}
