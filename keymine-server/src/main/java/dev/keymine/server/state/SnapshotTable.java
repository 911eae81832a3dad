package dev.keymine.server.state;

import dev.keymine.api.cluster.User;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.auth.UserIds;
import dev.keymine.storage.spi.Snapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of the replicated state, and what outlasts their deletion. {@link ClusterState}
 * guards it.
 */
final class SnapshotTable {
  private static final int MAX_KNOWN_UPLOAD_COUNT = 100_000;

  private final Map<String, SnapshotRecord> snapshotsByName = new TreeMap<>();

  /** By snapshot id. Each deletion of a snapshot removes the entries that nothing refers to. */
  private final Map<String, SnapshotAccess> deletedSnapshots = new TreeMap<>();

  /** The latest uploads that this state has begun or restored, deleted or not, oldest first. */
  private final SequencedSet<String> knownUploadIds = new LinkedHashSet<>();

  /** The subset of {@link #knownUploadIds} that no snapshot has had. */
  private final Set<String> unfinishedUploadIds = new TreeSet<>();

  void loadImage(StateImage image) {
    snapshotsByName.clear();
    knownUploadIds.clear();
    image.snapshots().forEach(this::addSnapshot);
    if (image.knownUploadIds() != null) {
      knownUploadIds.clear();
      knownUploadIds.addAll(image.knownUploadIds());
    }
    unfinishedUploadIds.clear();
    unfinishedUploadIds.addAll(Objects.requireNonNullElse(image.unfinishedUploadIds(), List.of()));
    deletedSnapshots.clear();
    addDeletedSnapshots(Objects.requireNonNullElse(image.deletedSnapshots(), Map.of()));
  }

  List<SnapshotRecord> listRecords() {
    return List.copyOf(snapshotsByName.values());
  }

  boolean isEmpty() {
    return snapshotsByName.isEmpty();
  }

  @Nullable SnapshotRecord findRecord(String name) {
    return snapshotsByName.get(name);
  }

  /** Throws {@code NOT_FOUND} unless the snapshot has {@code expectedId}, if that is given. */
  SnapshotRecord getRecord(String name, @Nullable String expectedId) {
    SnapshotRecord stored = findRecord(name);
    if (stored == null) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "Snapshot '" + name + "' does not exist");
    }
    if (expectedId != null && !stored.view().snapshot().id().equals(expectedId)) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND,
          "Snapshot '%s' no longer has the id %s: it was deleted and re-created, and may have other rows"
              .formatted(name, expectedId));
    }
    return stored;
  }

  @Nullable SnapshotView findCreatedSnapshot(String name, String requestDigest) {
    SnapshotRecord stored = findRecord(name);
    if (stored != null && !stored.requestDigest().equals(requestDigest)) {
      throw new KeymineException(ErrorCode.CONFLICT, "Snapshot '" + name + "' already exists");
    }
    return stored == null ? null : stored.view();
  }

  /** Returns a sorted copy. */
  Map<String, SnapshotAccess> listDeletedSnapshots() {
    return new TreeMap<>(deletedSnapshots);
  }

  @Nullable Snapshot findSnapshot(SnapshotBinding binding) {
    SnapshotRecord stored = findRecord(binding.name());
    return stored != null && stored.view().snapshot().id().equals(binding.id())
        ? stored.view().snapshot()
        : null;
  }

  @Nullable String findId(String name) {
    SnapshotRecord stored = findRecord(name);
    return stored == null ? null : stored.view().snapshot().id();
  }

  /** Returns null if {@code job} has outlived one of its snapshots. */
  @Nullable JobSnapshots findSnapshots(JobSubmission job) {
    List<Snapshot> found =
        job.listSnapshots().stream().map(this::findSnapshot).filter(Objects::nonNull).toList();
    return found.size() < job.listSnapshots().size()
        ? null
        : new JobSnapshots(found.getFirst(), found.subList(1, found.size()));
  }

  void checkSnapshotsExist(JobSubmission job) {
    for (SnapshotBinding binding : job.listSnapshots()) {
      if (findSnapshot(binding) == null) {
        throw new KeymineException(
            ErrorCode.NOT_FOUND, "Snapshot '" + binding.name() + "' has been deleted");
      }
    }
  }

  /** Accepts a job unless another snapshot now has the name of one that it references. */
  Predicate<JobSubmission> createReferenceFilter() {
    return job ->
        job.referencedSnapshots().stream()
            .noneMatch(
                binding -> findRecord(binding.name()) != null && findSnapshot(binding) == null);
  }

  String selectRequestDigest(String name, List<String> digests) {
    SnapshotRecord stored = findRecord(name);
    return stored != null && digests.contains(stored.requestDigest())
        ? stored.requestDigest()
        : digests.getFirst();
  }

  /** Returns null for a deleted snapshot whose access is not retained. */
  @Nullable SnapshotAccess findAccess(SnapshotBinding binding) {
    return findSnapshot(binding) != null
        ? SnapshotAccess.of(getRecord(binding.name(), null).view())
        : deletedSnapshots.get(binding.id());
  }

  /** Also lists uploads as deleted, since one may expire before its jobs are restored. */
  Map<String, SnapshotAccess> listAccessesForBackup() {
    Map<String, SnapshotAccess> accessById = listDeletedSnapshots();
    snapshotsByName.values().stream()
        .map(SnapshotRecord::view)
        .filter(view -> view.upload() != null)
        .forEach(view -> accessById.put(view.snapshot().id(), SnapshotAccess.of(view)));
    return accessById;
  }

  List<String> listKnownUploadIds() {
    return List.copyOf(knownUploadIds);
  }

  List<String> listUnfinishedUploadIds() {
    return List.copyOf(unfinishedUploadIds);
  }

  boolean isKnownUpload(String uploadId) {
    return knownUploadIds.contains(Upload.getGroupId(uploadId));
  }

  /** Returns the reply to {@link Command.AddSnapshot}. */
  String addSnapshot(SnapshotRecord snapshot) {
    String name = snapshot.view().snapshot().name();
    if (findCreatedSnapshot(name, snapshot.requestDigest()) == null) {
      snapshotsByName.put(name, snapshot);
      String groupId = snapshot.view().findUploadGroupId();
      if (groupId != null) {
        recordUpload(groupId);
        unfinishedUploadIds.remove(groupId);
      }
    }
    return name + "/" + findId(name);
  }

  void beginUpload(String uploadId) {
    recordUpload(uploadId);
    unfinishedUploadIds.add(uploadId);
  }

  /** For a new epoch: the commits that a forced rejoin has lost may have finished them. */
  void forgetUnfinishedUploads() {
    knownUploadIds.removeAll(unfinishedUploadIds);
    unfinishedUploadIds.clear();
  }

  private void recordUpload(String uploadId) {
    knownUploadIds.add(uploadId);
    if (knownUploadIds.size() > MAX_KNOWN_UPLOAD_COUNT) {
      unfinishedUploadIds.remove(knownUploadIds.removeFirst());
    }
  }

  void updateSnapshot(String name, String snapshotId, UnaryOperator<SnapshotRecord> update) {
    snapshotsByName.put(name, update.apply(getRecord(name, snapshotId)));
  }

  void changeReaders(User caller, String name, List<String> addedIds, List<String> removedIds) {
    SnapshotRecord stored = getRecord(name, null);
    Permissions.checkOwner(caller, stored.view().owner(), "Snapshot '" + name + "'");
    Set<String> readers = new LinkedHashSet<>(stored.view().readers());
    readers.addAll(addedIds);
    removedIds.forEach(readers::remove);
    Permissions.checkReaderNames(readers.stream().map(UserIds::getName).toList());
    snapshotsByName.put(name, stored.withReaders(List.copyOf(readers)));
  }

  /**
   * Replaces the reader {@code oldId} of all snapshots, deleted ones included, with {@code newId}.
   * The snapshots of {@code excludedSnapshotIds} lose it instead.
   */
  void replaceReader(String oldId, String newId, List<String> excludedSnapshotIds) {
    BiFunction<String, List<String>, List<String>> replace =
        (snapshotId, readers) ->
            readers.stream()
                .filter(id -> !id.equals(oldId) || !excludedSnapshotIds.contains(snapshotId))
                .map(id -> id.equals(oldId) ? newId : id)
                .distinct()
                .toList();
    snapshotsByName.replaceAll((_, stored) ->
        stored.withReaders(replace.apply(stored.view().snapshot().id(), stored.view().readers())));
    deletedSnapshots.replaceAll(
        (id, access) -> new SnapshotAccess(access.owner(), replace.apply(id, access.readers())));
  }

  void addDeletedSnapshots(Map<String, SnapshotAccess> accessById) {
    deletedSnapshots.putAll(accessById);
  }

  /** Keeps the access to the deleted snapshots that {@code jobs} and {@code series} refer to. */
  SnapshotView deleteSnapshot(Command.DeleteSnapshot command, JobTable jobs, SeriesTable series) {
    String name = command.name();
    SnapshotView view = getRecord(name, command.expectedId()).view();
    Permissions.checkOwner(command.caller(), view.owner(), "Snapshot '" + name + "'");
    for (JobRecord job : jobs.listActiveJobs()) {
      if (job.submission().listSnapshots().stream().anyMatch(used -> used.name().equals(name))) {
        throw new KeymineException(
            ErrorCode.CONFLICT, "Snapshot '%s' is in use by job %s".formatted(name, job.getId()));
      }
    }
    if (Objects.requireNonNullElse(command.onlyIfUnused(), false)
        && jobs.countJobsBySnapshot().containsKey(view.snapshot().id())) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "A stored job has used snapshot '" + name + "'");
    }
    snapshotsByName.remove(view.snapshot().name());
    deletedSnapshots.put(view.snapshot().id(), SnapshotAccess.of(view));
    deletedSnapshots.keySet().retainAll(series.collectSnapshotIds(jobs));
    return view;
  }
}
