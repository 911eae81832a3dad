package dev.keymine.server.membership;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobState;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.common.Signal;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.LostShards;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.Heartbeat;
import dev.keymine.server.protocol.MembershipDelta;
import dev.keymine.server.protocol.MembershipVersion;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.protocol.WorkerRelease;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.WorkerRecord;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of one term knows of the workers' processes: which are alive, and what they last
 * reported. A worker is dead when its heartbeat is overdue and a probe fails too, so a pause of the
 * leader, or a backlog of heartbeats, marks no worker as dead.
 */
public final class WorkerDirectory {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(1_500).toNanos();

  /** A worker that answers this many probes in a row, but sends no heartbeat, is dead too. */
  private static final int MAX_PROBE_COUNT = 20;

  /** So many workers hear of each commit at once, and the others with their next heartbeat. */
  private static final int PROMPT_WATERMARK_COUNT = 3;

  private static final System.Logger LOGGER = System.getLogger(WorkerDirectory.class.getName());

  /** A registered worker is unknown until a new leader has heard it or failed to reach it. */
  public enum Liveness {
    UNKNOWN,
    ALIVE,
    DEAD
  }

  /** One worker process. Its mutable fields are accessed under the lock of the directory. */
  private static final class Session {
    final WorkerRegistration registration;
    final Signal replySignal = new Signal();
    final long startNanos = System.nanoTime();
    Liveness liveness = Liveness.UNKNOWN;
    long changeSequence;
    long lastContactNanos = System.nanoTime();
    long heartbeatCount;
    int probeCount;
    boolean probing;
    boolean leaving;
    long departureNanos;
    @Nullable Heartbeat lastHeartbeat;

    Session(WorkerRegistration registration) {
      this.registration = registration;
    }
  }

  private final long directoryId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final Predicate<WorkerRegistration> probe;
  private final Runnable changeListener;

  @GuardedBy("this")
  private final Map<String, Session> sessions = new HashMap<>();

  @GuardedBy("this")
  private final TreeMap<Long, Session> sessionsByChange = new TreeMap<>();

  @GuardedBy("this")
  private Map<String, List<DriverId>> assignmentsByIncarnation = Map.of();

  @GuardedBy("this")
  private Set<String> activeJobIds = Set.of();

  @GuardedBy("this")
  private List<LostShards> lostShards = List.of();

  @GuardedBy("this")
  private Set<String> drainingIds = Set.of();

  @GuardedBy("this")
  private long commandCount;

  @GuardedBy("this")
  private long sequence;

  @GuardedBy("this")
  private long announcedSequence;

  @GuardedBy("this")
  private long segmentsVersion;

  /**
   * Creates a directory in which the {@code registered} workers are unknown.
   *
   * @param probe blocks, and returns whether that very process answers
   */
  public WorkerDirectory(
      List<WorkerRecord> registered, Predicate<WorkerRegistration> probe, Runnable changeListener) {
    this.probe = probe;
    this.changeListener = changeListener;
    for (WorkerRecord worker : registered) {
      sessions.put(worker.registration().getWorkerId(), new Session(worker.registration()));
    }
    publishDraining(registered);
  }

  /** Adds the workers whose draining flag has changed to the next membership delta. */
  public synchronized void publishDraining(List<WorkerRecord> registered) {
    Set<String> previous = drainingIds;
    drainingIds =
        registered.stream()
            .filter(WorkerRecord::draining)
            .map(worker -> worker.registration().getWorkerId())
            .collect(Collectors.toSet());
    sessions.forEach((workerId, session) -> {
      if (session.liveness != Liveness.UNKNOWN
          && previous.contains(workerId) != drainingIds.contains(workerId)) {
        recordChange(session);
      }
    });
  }

  /** Treats the process as draining from now on. A later process with its id is not. */
  public synchronized void recordDeparture(WorkerRegistration registration) {
    Session session = sessions.get(registration.getWorkerId());
    if (session != null && session.registration.equals(registration) && !session.leaving) {
      session.leaving = true;
      session.departureNanos = System.nanoTime();
      LOGGER.log(Level.INFO, "worker=" + registration.getWorkerId() + " is leaving");
      if (session.liveness != Liveness.UNKNOWN) {
        recordChange(session);
      }
    }
  }

  /** Returns whether the worker's latest process has announced its exit. */
  public synchronized boolean isLeaving(String workerId) {
    Session session = sessions.get(workerId);
    return session != null && session.leaving;
  }

  /** Returns the live workers that have announced their exit. */
  public synchronized Set<String> listLeavingIds() {
    return sessions.keySet().stream()
        .filter(id -> isAlive(id) && isLeaving(id))
        .collect(Collectors.toSet());
  }

  /** Returns whether the worker is leaving, or an administrator has drained it. */
  public synchronized boolean isDraining(String workerId) {
    return drainingIds.contains(workerId) || isLeaving(workerId);
  }

  /** Returns whether the worker is alive and not leaving. */
  public synchronized boolean isStaying(String workerId) {
    return isAlive(workerId) && !isLeaving(workerId);
  }

  /** Returns the live worker, not draining, whose process this leader has known the shortest. */
  public synchronized Optional<String> findNewestWorker() {
    long nowNanos = System.nanoTime();
    return sessions.entrySet().stream()
        .filter(entry -> isAlive(entry.getKey()) && !isDraining(entry.getKey()))
        .min(Comparator.comparingLong(entry -> nowNanos - entry.getValue().startNanos))
        .map(Map.Entry::getKey);
  }

  /** Returns whether some worker is known neither to be leaving nor to be dead. */
  public synchronized boolean mayHaveStayingWorker() {
    return sessions.values().stream()
        .anyMatch(session -> session.liveness != Liveness.DEAD && !session.leaving);
  }

  /** Returns when this leader heard of the exit of the worker's latest process, or else now. */
  public synchronized long getDepartureNanos(String workerId) {
    Session session = sessions.get(workerId);
    return session != null && session.leaving ? session.departureNanos : System.nanoTime();
  }

  /** Records the heartbeat of a registered process, and waits until a reply is due. */
  public Heartbeat.Reply answerHeartbeat(Heartbeat heartbeat) {
    Session session = recordHeartbeat(heartbeat);
    if (heartbeat.previousReplyReceived()) {
      session.replySignal.await(HEARTBEAT_INTERVAL);
    }
    synchronized (this) {
      MembershipVersion known = heartbeat.membershipVersion();
      Set<String> activeIds = activeJobIds;
      return new Heartbeat.Reply(
          /* watermark= */ null,
          assignmentsByIncarnation.getOrDefault(session.registration.incarnation(), List.of()),
          known == null || known.equals(getVersion()) ? null : getChanges(known),
          heartbeat.checkpointJobIds().stream().filter(id -> !activeIds.contains(id)).toList(),
          lostShards);
    }
  }

  /** Keeps the report of a process that gets no work, for the list of workers and the metrics. */
  public synchronized void recordRefusedHeartbeat(Heartbeat heartbeat) {
    setLiveness(recordHeartbeat(heartbeat), Liveness.DEAD);
  }

  /** Sets the drivers that each process must run, and wakes those whose set has changed. */
  public synchronized void publishAssignments(ClusterState.ActiveJobs active) {
    Map<String, List<DriverId>> previous = assignmentsByIncarnation;
    if (commandCount != active.version()) {
      commandCount = active.version();
      sessions.values().stream()
          .filter(session -> session.liveness == Liveness.ALIVE)
          .limit(PROMPT_WATERMARK_COUNT)
          .forEach(session -> session.replySignal.notifyWaiter());
    }
    activeJobIds = active.jobs().stream().map(JobRecord::getId).collect(Collectors.toSet());
    assignmentsByIncarnation =
        active.jobs().stream()
            .filter(job -> job.state() == JobState.RUNNING)
            .collect(
                Collectors.groupingBy(
                    job -> job.getPlacement().incarnation(),
                    Collectors.mapping(JobRecord::getDriverId, Collectors.toList())));
    for (Session session : sessions.values()) {
      String incarnation = session.registration.incarnation();
      if (!Objects.equals(previous.get(incarnation), assignmentsByIncarnation.get(incarnation))) {
        session.replySignal.notifyWaiter();
      }
    }
  }

  /**
   * Tells the workers which shards of {@code snapshots}, which jobs need, no worker has that is
   * known to stay. An unknown one may be that which the previous leader had found dead.
   */
  public synchronized void publishLostShards(List<Snapshot> snapshots) {
    List<LostShards> next = new ArrayList<>();
    for (Snapshot snapshot : snapshots) {
      Set<String> lostIds = Set.copyOf(listShardsOnlyOn(snapshot, id -> !isStaying(id)));
      if (!lostIds.isEmpty()) {
        next.add(
            new LostShards(
                snapshot.id(),
                IntStream.range(0, snapshot.shards().size())
                    .filter(index -> lostIds.contains(snapshot.shards().get(index).id()))
                    .boxed()
                    .toList()));
      }
    }
    lostShards = next;
  }

  /** Probes the overdue workers, and sends membership changes to the workers that need them. */
  public synchronized void checkWorkers() {
    long nowNanos = System.nanoTime();
    for (Session session : sessions.values()) {
      if (session.liveness != Liveness.DEAD
          && !session.probing
          && nowNanos - session.lastContactNanos > PROBE_INTERVAL_NANOS) {
        session.probing = true;
        long heartbeatCount = session.heartbeatCount;
        Thread.startVirtualThread(
            () -> recordProbe(session, heartbeatCount, probe.test(session.registration)));
      }
      if (announcedSequence != sequence
          && session.lastHeartbeat != null
          && session.lastHeartbeat.membershipVersion() != null) {
        session.replySignal.notifyWaiter();
      }
    }
    announcedSequence = sequence;
  }

  public synchronized MembershipVersion getVersion() {
    return new MembershipVersion(directoryId, sequence);
  }

  /** Unknown workers have no entry, so that a change of leader does not disturb running drivers. */
  public synchronized MembershipDelta getChanges(MembershipVersion known) {
    boolean isSameDirectory = known.directoryId() == directoryId;
    long knownSequence = isSameDirectory ? known.sequence() : 0;
    List<MembershipDelta.Entry> entries = new ArrayList<>();
    for (Session session : sessionsByChange.tailMap(knownSequence, false).values()) {
      WorkerRegistration worker = session.registration;
      entries.add(
          new MembershipDelta.Entry(
              worker.capacity().withDraining(isDraining(worker.getWorkerId())),
              worker.incarnation(),
              worker.host(),
              worker.port(),
              session.liveness == Liveness.ALIVE));
    }
    return new MembershipDelta(
        getVersion(), entries, isSameDirectory ? null : List.copyOf(sessions.keySet()));
  }

  public boolean isAlive(String workerId) {
    return getLiveness(workerId) == Liveness.ALIVE;
  }

  public synchronized int countLiveWorkers() {
    return (int) sessions.keySet().stream().filter(this::isAlive).count();
  }

  public synchronized Liveness getLiveness(String workerId) {
    Session session = sessions.get(workerId);
    return session == null ? Liveness.DEAD : session.liveness;
  }

  /** Returns the ids of the shards all of whose copies are on dead workers. */
  public synchronized List<String> listUnreachableShards(Snapshot snapshot) {
    return listShardsOnlyOn(snapshot, id -> getLiveness(id) == Liveness.DEAD);
  }

  private List<String> listShardsOnlyOn(Snapshot snapshot, Predicate<String> workerFilter) {
    if (snapshot.hasSharedFiles()) {
      return listReaders(snapshot).allMatch(workerFilter)
          ? snapshot.shards().stream().map(Shard::id).toList()
          : List.of();
    }
    return snapshot.shards().stream()
        .filter(shard ->
            shard.locations().stream().allMatch(location -> workerFilter.test(location.workerId())))
        .map(Shard::id)
        .toList();
  }

  /** Returns the live workers that have shards, or none unless they have all shards. */
  public synchronized Set<String> findShardWorkers(Snapshot snapshot) {
    if (snapshot.shards().isEmpty()) {
      return sessions.keySet().stream().filter(this::isAlive).collect(Collectors.toSet());
    }
    Set<String> workerIds = new HashSet<>();
    for (Shard shard : snapshot.shards()) {
      List<String> liveIds =
          shard.locations().stream().map(ShardLocation::workerId).filter(this::isAlive).toList();
      if (liveIds.isEmpty()) {
        return snapshot.hasSharedFiles()
            ? listReaders(snapshot).filter(this::isAlive).collect(Collectors.toSet())
            : Set.of();
      }
      workerIds.addAll(liveIds);
    }
    return workerIds;
  }

  /** Returns the workers, live or not, that can read every shard of a snapshot of shared files. */
  private synchronized Stream<String> listReaders(Snapshot snapshot) {
    return sessions.keySet().stream().filter(snapshot.source()::isReadableBy);
  }

  /** Increases when a worker process reports other segments than before. */
  public synchronized long getSegmentsVersion() {
    return segmentsVersion;
  }

  /** Returns, for each encoding of a snapshot, its segments on each live worker that has some. */
  public synchronized List<Map<String, StoredSplits>> listSegments(String snapshotId) {
    Map<String, Map<String, StoredSplits>> partsByEncoding = new HashMap<>();
    sessions.forEach((workerId, session) -> {
      if (session.liveness == Liveness.ALIVE && session.lastHeartbeat != null) {
        for (StoredSplits parts : session.lastHeartbeat.segments()) {
          partsByEncoding
              .computeIfAbsent(parts.encodingId(), _ -> new HashMap<>())
              .put(workerId, parts);
        }
      }
    });
    partsByEncoding.keySet().removeIf(id -> !EncodingId.parse(id).snapshotId().equals(snapshotId));
    return List.copyOf(partsByEncoding.values());
  }

  public synchronized long getReservedMemoryBytes(String workerId) {
    Heartbeat heartbeat = findLastHeartbeat(workerId);
    return heartbeat == null ? 0 : heartbeat.reservedMemoryBytes();
  }

  /** Returns null until the worker has reached this leader. */
  public synchronized @Nullable WorkerReport findReport(String workerId) {
    Heartbeat heartbeat = findLastHeartbeat(workerId);
    return heartbeat == null ? null : heartbeat.report();
  }

  /** Blocks, and returns whether the process that this leader knows as the worker answers. */
  boolean probeProcess(String workerId) {
    Session session;
    synchronized (this) {
      session = sessions.get(workerId);
    }
    return session != null && probe.test(session.registration);
  }

  /** Returns what the driver of a running job last reported. */
  public synchronized @Nullable JobProgress findProgress(JobRecord job) {
    return findDriver(job).map(Heartbeat.Driver::progress).orElse(null);
  }

  /**
   * Returns whether the driver of a running job has found the rows of a leaving worker on others,
   * after that worker's notice, and whether those very processes are still staying.
   */
  public synchronized boolean isReleased(JobRecord job, String workerId) {
    WorkerRelease release =
        findDriver(job).map(Heartbeat.Driver::release).orElse(WorkerRelease.NONE);
    return release.workerIds().contains(workerId)
        && isLeaving(workerId)
        && isUnchanged(workerId, release.version())
        && release.holderIds().stream()
            .allMatch(id -> isStaying(id) && isUnchanged(id, release.version()));
  }

  /** Returns a live, leaving worker whose rows the driver of a running job cannot reach, if any. */
  public synchronized Optional<String> findUnreachableLeavingHolder(JobRecord job) {
    return findDriver(job).stream()
        .flatMap(driver -> driver.unreachableHolderIds().stream())
        .filter(id -> isAlive(id) && isLeaving(id))
        .findFirst();
  }

  /** The changes of an unknown worker are in no version. */
  private synchronized boolean isUnchanged(String workerId, MembershipVersion version) {
    Session session = sessions.get(workerId);
    return session != null
        && session.liveness != Liveness.UNKNOWN
        && version.directoryId() == directoryId
        && session.changeSequence <= version.sequence();
  }

  @GuardedBy("this")
  private Optional<Heartbeat.Driver> findDriver(JobRecord job) {
    return Stream.ofNullable(findLastHeartbeat(job.getPlacement().workerId()))
        .flatMap(heartbeat -> heartbeat.drivers().stream())
        .filter(driver -> driver.id().equals(job.getDriverId()))
        .findFirst();
  }

  @GuardedBy("this")
  private @Nullable Heartbeat findLastHeartbeat(String workerId) {
    Session session = sessions.get(workerId);
    return session == null ? null : session.lastHeartbeat;
  }

  private synchronized Session recordHeartbeat(Heartbeat heartbeat) {
    WorkerRegistration registration = heartbeat.registration();
    Session session = sessions.get(registration.getWorkerId());
    if (session == null || !session.registration.equals(registration)) {
      if (session != null) {
        sessionsByChange.remove(session.changeSequence);
      }
      session = new Session(registration);
      sessions.put(registration.getWorkerId(), session);
    }
    if (session.lastHeartbeat != null
        && !session.lastHeartbeat.segments().equals(heartbeat.segments())) {
      segmentsVersion++;
    }
    session.lastHeartbeat = heartbeat;
    if (heartbeat.previousReplyReceived()) {
      session.heartbeatCount++;
      session.probeCount = 0;
      session.lastContactNanos = System.nanoTime();
      setLiveness(session, Liveness.ALIVE);
    }
    return session;
  }

  private synchronized void recordProbe(Session session, long heartbeatCount, boolean answered) {
    session.probing = false;
    if (session.heartbeatCount == heartbeatCount
        && session.equals(sessions.get(session.registration.getWorkerId()))) {
      session.lastContactNanos = System.nanoTime();
      if (!answered || ++session.probeCount >= MAX_PROBE_COUNT) {
        setLiveness(session, Liveness.DEAD);
        LOGGER.log(
            session.leaving ? Level.INFO : Level.WARNING,
            "worker="
                + session.registration.getWorkerId()
                + (session.leaving ? " has left" : " is dead"));
      }
    }
  }

  @GuardedBy("this")
  private void setLiveness(Session session, Liveness liveness) {
    if (session.liveness != liveness) {
      session.liveness = liveness;
      recordChange(session);
    }
  }

  @GuardedBy("this")
  private void recordChange(Session session) {
    sessionsByChange.remove(session.changeSequence);
    session.changeSequence = ++sequence;
    sessionsByChange.put(sequence, session);
    changeListener.run();
  }
}
