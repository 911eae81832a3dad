package dev.keymine.server.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.server.protocol.FetchMembership;
import dev.keymine.server.protocol.MembershipDelta;
import dev.keymine.server.protocol.MembershipVersion;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copy of the leader's directory. It stays empty until the worker needs a peer; from
 * then on heartbeat replies keep it current.
 */
public final class MembershipCache {
  private final Function<FetchMembership, MembershipDelta> fetchChanges;
  private final ReentrantLock fetchLock = new ReentrantLock();

  @GuardedBy("this")
  private final Map<String, MembershipDelta.Entry> entries = new TreeMap<>();

  @GuardedBy("this")
  private @Nullable MembershipVersion version;

  @GuardedBy("this")
  private List<WorkerCapacity> liveWorkers = List.of();

  @GuardedBy("this")
  private long lostWorkerCount;

  public MembershipCache(Function<FetchMembership, MembershipDelta> fetchChanges) {
    this.fetchChanges = fetchChanges;
  }

  /** Returns null until the first {@link #refreshMembership}. */
  synchronized @Nullable MembershipVersion getVersion() {
    return version;
  }

  /** Returns the live workers in id order. */
  public synchronized List<WorkerCapacity> listLiveWorkers() {
    return liveWorkers;
  }

  /** Returns how often this cache has seen a worker die or restart without draining. */
  public synchronized long countLostWorkers() {
    return lostWorkerCount;
  }

  /** Asks the leader unless the worker is known to be alive. */
  public @Nullable InetSocketAddress resolveAddress(String workerId) {
    if (!isAlive(workerId)) {
      // One fetch serves all the connections that a shuffle opens at once.
      fetchLock.lock();
      try {
        if (!isAlive(workerId)) {
          refreshMembership();
        }
      } finally {
        fetchLock.unlock();
      }
    }
    MembershipDelta.Entry entry = findEntry(workerId);
    return entry == null ? null : InetSocketAddress.createUnresolved(entry.host(), entry.port());
  }

  /** Fetches the latest changes. Without a leader, the cached entries stay in use. */
  public void refreshMembership() {
    try {
      applyChanges(fetchChanges.apply(new FetchMembership(subscribe())));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
    }
  }

  synchronized void applyChanges(MembershipDelta delta) {
    MembershipVersion known = subscribe();
    List<String> memberIds = delta.memberIds();
    // A late delta without memberIds is relative to a directory that the cache no longer follows.
    if (known.directoryId() == delta.version().directoryId()
        ? known.sequence() >= delta.version().sequence()
        : memberIds == null) {
      return;
    }
    version = delta.version();
    if (memberIds != null) {
      entries.keySet().retainAll(Set.copyOf(memberIds));
    }
    for (MembershipDelta.Entry entry : delta.entries()) {
      MembershipDelta.Entry previous = entries.put(entry.capacity().workerId(), entry);
      if (previous != null
          && previous.alive()
          && !previous.capacity().draining()
          && !(entry.alive() && entry.incarnation().equals(previous.incarnation()))) {
        lostWorkerCount++;
      }
    }
    liveWorkers =
        entries.values().stream()
            .filter(MembershipDelta.Entry::alive)
            .map(MembershipDelta.Entry::capacity)
            .toList();
  }

  public synchronized MembershipVersion subscribe() {
    if (version == null) {
      version = MembershipVersion.NONE;
    }
    return version;
  }

  String getHost(String workerId) {
    MembershipDelta.Entry entry = findEntry(workerId);
    return entry == null ? workerId : entry.host();
  }

  public boolean isAlive(String workerId) {
    MembershipDelta.Entry entry = findEntry(workerId);
    return entry != null && entry.alive();
  }

  private synchronized MembershipDelta.@Nullable Entry findEntry(String workerId) {
    return entries.get(workerId);
  }
}
