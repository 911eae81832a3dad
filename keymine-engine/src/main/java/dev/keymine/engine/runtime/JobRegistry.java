package dev.keymine.engine.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The jobs that have state on a worker. It fences replaced drivers and releases abandoned state.
 */
public final class JobRegistry {
  /**
   * How long a finished job's id is refused. It exceeds the time that a request can stay in the
   * network.
   */
  private static final long TOMBSTONE_NANOS = Duration.ofMinutes(10).toNanos();

  @GuardedBy("this")
  private final Map<String, Entry> entries = new HashMap<>();

  private static final class Entry {
    final Map<Object, Resource> resources = new HashMap<>();
    long epoch;
    long lastUseNanos;
    boolean finished;
  }

  /** State that belongs to one epoch of a job. */
  public interface Resource {
    /** Releases the state. It must not block, and may run while a request still uses the state. */
    void release();
  }

  /**
   * Throws {@code STALE_EPOCH} for a replaced driver. A new epoch releases the previous one's
   * state.
   */
  public synchronized void admitJob(JobTag tag) {
    admitEntry(tag);
  }

  /** Returns the resource under {@code key}, creating it if absent. */
  public synchronized <T extends Resource> T getOrCreate(
      JobTag tag, Object key, Class<T> type, Supplier<T> factory) {
    return type.cast(admitEntry(tag).resources.computeIfAbsent(key, _ -> factory.get()));
  }

  /** Returns the resource under {@code key}, or throws {@code STATE_LOST}. */
  public synchronized <T extends Resource> T get(JobTag tag, Object key, Class<T> type) {
    Resource resource = admitEntry(tag).resources.get(key);
    if (resource == null) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "Job " + tag.jobId() + " has no " + key + " on this worker");
    }
    return type.cast(resource);
  }

  public synchronized boolean hasResource(JobTag tag, Object key) {
    return admitEntry(tag).resources.containsKey(key);
  }

  /** Releases the resources whose keys match. */
  public synchronized void releaseIf(JobTag tag, Predicate<Object> keyFilter) {
    releaseResources(admitEntry(tag), keyFilter);
  }

  /** Releases all state of {@code tag}, and refuses its epoch from now on. */
  public synchronized void finishJob(JobTag tag) {
    Entry entry = admitEntry(tag);
    releaseResources(entry, _ -> true);
    entry.epoch++;
    entry.finished = true;
  }

  /** Returns the number of unfinished jobs that have sent a request within {@code lease}. */
  public synchronized int countActiveJobs(Duration lease) {
    long now = System.nanoTime();
    return (int)
        entries.values().stream()
            .filter(entry -> !entry.finished && now - entry.lastUseNanos <= lease.toNanos())
            .count();
  }

  /** Releases all state of a job, whose driver then repeats its current step. */
  synchronized void preemptJob(String jobId) {
    Entry entry = entries.get(jobId);
    if (entry != null) {
      System.getLogger(JobRegistry.class.getName())
          .log(System.Logger.Level.INFO, "job=" + jobId + " yields its memory to another user");
      releaseResources(entry, _ -> true);
    }
  }

  /** Releases the state of every job that has sent no request for {@code lease}. */
  public synchronized void expireJobs(Duration lease) {
    long now = System.nanoTime();
    for (Entry entry : entries.values()) {
      if (now - entry.lastUseNanos > lease.toNanos()) {
        releaseResources(entry, _ -> true);
      }
    }
    entries
        .values()
        .removeIf(entry -> now - entry.lastUseNanos > TOMBSTONE_NANOS && entry.resources.isEmpty());
  }

  @GuardedBy("this")
  private Entry admitEntry(JobTag tag) {
    Entry entry = entries.computeIfAbsent(tag.jobId(), _ -> new Entry());
    if (tag.epoch() < entry.epoch) {
      throw new KeymineException(
          ErrorCode.STALE_EPOCH,
          "Job %s has epoch=%d, but the request has epoch=%d"
              .formatted(tag.jobId(), entry.epoch, tag.epoch()));
    }
    if (tag.epoch() > entry.epoch) {
      releaseResources(entry, _ -> true);
      entry.epoch = tag.epoch();
    }
    entry.lastUseNanos = System.nanoTime();
    entry.finished = false;
    return entry;
  }

  private static void releaseResources(Entry entry, Predicate<Object> keyFilter) {
    for (Object key : entry.resources.keySet().stream().filter(keyFilter).toList()) {
      Objects.requireNonNull(entry.resources.remove(key)).release();
    }
  }
}
