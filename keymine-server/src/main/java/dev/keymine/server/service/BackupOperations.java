package dev.keymine.server.service;

import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.client.json.ClusterJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileContent;
import dev.keymine.raft.model.FileReference;
import dev.keymine.rpc.Transport;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.state.Backup;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobTable;
import dev.keymine.server.state.OpenBackup;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.StateCodec;
import dev.keymine.server.state.StoredResult;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.Snapshot;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes and restores backups on the leader. A restore that was interrupted can be repeated. */
final class BackupOperations {
  /** About 1 MB of JSON. The leader holds a command several times. */
  private static final int AUDIT_ENTRIES_PER_COMMAND = 5000;

  private static final System.Logger LOGGER = System.getLogger(BackupOperations.class.getName());

  /**
   * The records of a backup that are not submitted yet. The state machine decodes its own copy of
   * each, so a restore that kept them all would need twice the heap of the state.
   */
  private record PendingRestore(
      String id,
      Queue<SnapshotRecord> snapshots,
      Queue<JobRecord> jobs,
      Backup.Settings settings,
      boolean hasUploadFiles,
      @Nullable List<String> epochs) {
    PendingRestore(Backup backup) {
      this(
          backup.id(),
          new ArrayDeque<>(backup.snapshots()),
          new ArrayDeque<>(backup.jobs()),
          backup.settings(),
          backup.hasUploadFiles(),
          backup.epochs());
    }
  }

  private final ClusterState state;
  private final TermLog log;
  private final Transport transport;
  private final SnapshotOperations snapshots;

  /** A repeated restore may overlap with the first, which continues after its client has gone. */
  private final ReentrantLock restoreLock = new ReentrantLock();

  BackupOperations(
      ClusterState state, TermLog log, Transport transport, SnapshotOperations snapshots) {
    this.transport = transport;
    this.snapshots = snapshots;
    this.state = state;
    this.log = log;
  }

  /** Writes the current state with its files. Writes nothing until those are verified. */
  void writeBackup(OutputStream output, boolean withUploads) throws IOException {
    OpenBackup opened = state.openBackup(Identifiers.generateId());
    try {
      prepareBackup(opened, withUploads).writeContent(output);
    } finally {
      state.closeBackup(opened.backup().id());
      snapshots.deleteUploadCopies(
          opened.backup().snapshots().stream().map(SnapshotRecord::view).toList());
    }
  }

  private ContentWriter prepareBackup(OpenBackup opened, boolean withUploads) {
    Backup all = opened.backup();
    Map<FileReference, FileContent> files = new LinkedHashMap<>();
    List<JobRecord> jobs = new ArrayList<>();
    for (JobRecord job : all.jobs()) {
      try {
        if (job.result() != null) {
          files.computeIfAbsent(job.result().file(), log.store().getFiles()::getVerifiedContent);
        }
        jobs.add(job);
      } catch (KeymineException failure) {
        if (failure.getCode() != ErrorCode.STATE_LOST) {
          throw failure;
        }
        // Without the job, the restored cluster would take it for deleted.
        jobs.add(job.withLostResult());
      }
    }
    List<String> lostJobIds =
        jobs.stream().filter(JobRecord::hasLostResult).map(JobRecord::getId).toList();
    Map<Upload, ContentWriter> uploads =
        withUploads
            ? new UploadReader(state, log, transport).locateFiles(all.snapshots())
            : Map.of();
    Backup backup =
        new Backup(
            all.id(),
            all.snapshots().stream().map(stored -> stored.withRestoredFile(null)).toList(),
            jobs,
            all.settings(),
            withUploads,
            all.epochs());
    JsonObject manifest =
        new JsonObject()
            .set("id", backup.id())
            .set("version", Version.CURRENT)
            .set("created_at", Instant.ofEpochMilli(log.clock().getTimeMillis()).toString())
            .set(
                "users",
                backup.settings().users().stream()
                    .map(stored -> ClusterJson.encodeUser(stored.user()))
                    .toList())
            .set(
                "snapshots",
                backup.snapshots().stream().map(stored -> stored.view().snapshot().name()).toList())
            .set("job_count", jobs.size() - lostJobIds.size())
            .set("result_bytes", files.keySet().stream().mapToLong(FileReference::sizeBytes).sum())
            .set("omitted_unfinished_job_count", opened.unfinishedJobs().size())
            .set(
                "omitted_unfinished_jobs",
                opened.unfinishedJobs().stream()
                    .map(job ->
                        new JsonObject()
                            .set("id", job.getId())
                            .set("owner", state.describeUser(job.submission().owner()))
                            .set("snapshot", job.submission().snapshotName()))
                    .toList())
            .set(
                "uploads",
                backup.snapshots().stream()
                    .filter(stored -> stored.view().upload() != null)
                    .map(stored -> stored.view().snapshot().name())
                    .toList())
            .set(
                "omitted_spools",
                backup.snapshots().stream()
                    .map(stored -> stored.view().snapshot())
                    .filter(snapshot -> snapshot.source().database() != null)
                    .map(Snapshot::name)
                    .toList())
            .set("has_upload_files", withUploads)
            .set("upload_bytes", uploads.keySet().stream().mapToLong(Upload::sizeBytes).sum())
            .set("unfinished_restore_id", opened.unfinishedRestoreId())
            .set("omitted_upload_count", 0)
            .set("omitted_lost_jobs", lostJobIds);
    return output -> {
      // Closing it after a failure would end the response as if it were whole.
      ZipOutputStream archive = new ZipOutputStream(new BufferedOutputStream(output, 1 << 16));
      archive.setLevel(Deflater.BEST_SPEED);
      archive.putNextEntry(new ZipEntry(BackupEntries.MANIFEST));
      archive.write(manifest.format().getBytes(StandardCharsets.UTF_8));
      archive.putNextEntry(new ZipEntry(BackupEntries.STATE));
      StateCodec.writeValue(backup, archive);
      for (Map.Entry<Upload, ContentWriter> upload : uploads.entrySet()) {
        archive.putNextEntry(new ZipEntry(getEntryName(upload.getKey())));
        upload.getValue().writeContent(archive);
      }
      for (Map.Entry<FileReference, FileContent> file : files.entrySet()) {
        archive.putNextEntry(new ZipEntry(BackupEntries.RESULT_PREFIX + file.getKey().id()));
        file.getValue().copyTo(archive);
      }
      archive.finish();
      archive.flush();
    };
  }

  /** Reads {@code content} to its end, and does nothing if that backup is already restored. */
  void restoreBackup(InputStream content) {
    ZipInputStream archive = new ZipInputStream(content);
    try {
      openEntry(archive, BackupEntries.MANIFEST);
      JsonObject manifest = JsonObject.parse(archive.readAllBytes());
      openEntry(archive, BackupEntries.STATE);
      PendingRestore backup = new PendingRestore(StateCodec.readValue(archive, Backup.class));
      addOmittedJobs(manifest, backup.jobs());
      // Verifies the CRC of the entry.
      archive.closeEntry();
      restoreState(backup, archive);
      content.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | UncheckedIOException | KeymineException failure) {
      KeymineException classified = classifyFailure(failure);
      LOGGER.log(Level.WARNING, "A restore has failed: " + classified.getMessage());
      throw classified;
    }
  }

  /** Backups of release 0.5.0 and earlier have only the id of a job whose result is lost. */
  private static void addOmittedJobs(JsonObject manifest, Queue<JobRecord> jobs) {
    Set<String> omittedIds = new LinkedHashSet<>(manifest.getStrings("omitted_lost_jobs"));
    jobs.forEach(job -> omittedIds.remove(job.getId()));
    for (String jobId : omittedIds) {
      long timeMillis = Instant.parse(manifest.getString("created_at")).toEpochMilli();
      jobs.add(JobRecord.createLost(jobId, timeMillis));
    }
  }

  /** The JSON parser wraps a failure of the connection. */
  private static KeymineException classifyFailure(Exception failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof KeymineException known
          && (failure instanceof KeymineException || known.getCode() == ErrorCode.UNAVAILABLE)) {
        return known;
      }
    }
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        "The file is not an intact backup: " + failure.getMessage(),
        failure);
  }

  private void restoreState(PendingRestore backup, ZipInputStream archive) throws IOException {
    restoreLock.lock();
    try {
      if (!state.checkRestore(backup.id())) {
        // Once this is applied, so is each command of an earlier attempt.
        log.submitCommand(new Command.BeginRestore(backup.id(), backup.epochs()));
      }
      if (!state.checkRestore(backup.id())) {
        while (!backup.snapshots().isEmpty()) {
          restoreSnapshot(backup.snapshots().remove(), backup.hasUploadFiles(), archive);
        }
        restoreJobs(backup.jobs(), archive);
        restoreAuditLog(backup.settings().auditLog());
        log.submitOnce(
            new Command.FinishRestore(
                backup.settings().withoutAuditLog(),
                /* distrustsSize= */ true,
                /* disablesAccess= */ true));
      }
    } finally {
      restoreLock.unlock();
      log.quota().discardMeasurement();
    }
  }

  /**
   * Stores an uploaded file on the coordinators, since no worker need run yet. Its snapshot has no
   * location until {@link UploadRepairer} has verified or made a copy, so its jobs are held until
   * then.
   */
  private void restoreSnapshot(
      SnapshotRecord stored, boolean hasUploadFiles, ZipInputStream archive) throws IOException {
    Upload upload = stored.view().upload();
    if (upload == null || !hasUploadFiles) {
      log.submitCommand(new Command.RestoreSnapshot(stored));
      return;
    }
    openEntry(archive, getEntryName(upload));
    String name = stored.view().snapshot().name();
    if (state.findCreatedSnapshot(name, stored.requestDigest()) == null) {
      Checksum checksum = new Checksum();
      log.commitFile(
          output -> {
            byte[] buffer = new byte[UploadOperations.CHUNK_BYTES];
            for (int length = archive.read(buffer); length >= 0; length = archive.read(buffer)) {
              checksum.addBytes(buffer, 0, length);
              output.write(buffer, 0, length);
            }
          },
          file -> {
            if (!stored
                .view()
                .snapshot()
                .shards()
                .getFirst()
                .checksum()
                .startsWith(checksum.formatValue())) {
              throw new KeymineException(
                  ErrorCode.INVALID_INPUT,
                  "The backup has a corrupt file of upload '" + name + "'");
            }
            return new Command.RestoreSnapshot(
                stored.withUploadWorkers(0, List.of()).withRestoredFile(file));
          });
    }
  }

  /**
   * Omits the stored entries: those of an interrupted restore, and those that a cluster keeps when
   * its snapshots and jobs are deleted. Two accesses can have equal entries, so they are counted.
   */
  private void restoreAuditLog(List<RowAccess> entries) {
    Map<RowAccess, Integer> storedCounts = new HashMap<>();
    state.listRowAccesses().forEach(entry -> storedCounts.merge(entry, 1, Integer::sum));
    List<RowAccess> missing = new ArrayList<>();
    for (RowAccess entry : entries) {
      if (storedCounts.getOrDefault(entry, 0) > 0) {
        storedCounts.merge(entry, -1, Integer::sum);
      } else {
        missing.add(entry);
      }
    }
    missing.stream()
        .gather(Gatherers.windowFixed(AUDIT_ENTRIES_PER_COMMAND))
        .forEach(batch -> log.submitCommand(new Command.RestoreAuditEntries(batch)));
  }

  private static String getEntryName(Upload upload) {
    return BackupEntries.UPLOAD_PREFIX + upload.getPath().substring(Upload.PATH_PREFIX.length());
  }

  /** The archive has each result file once, in the order of the first job that refers to it. */
  private void restoreJobs(Queue<JobRecord> jobs, ZipInputStream archive) throws IOException {
    Set<String> restoredIds =
        state.readJobs(JobTable::listJobs).stream()
            .map(JobRecord::getId)
            .collect(Collectors.toSet());
    Map<FileReference, FileReference> copies = new HashMap<>();
    while (!jobs.isEmpty()) {
      JobRecord job = jobs.remove();
      StoredResult result = job.result();
      boolean isRestored = restoredIds.contains(job.getId());
      if (result != null && !copies.containsKey(result.file())) {
        openEntry(archive, BackupEntries.RESULT_PREFIX + result.file().id());
        if (!isRestored) {
          restoreResult(job, result.file(), archive);
        }
        JobRecord restored = state.readJobs(table -> table.getJob(job.getId()));
        copies.put(result.file(), Objects.requireNonNull(restored.result()).file());
      } else if (!isRestored) {
        log.submitCommand(
            new Command.RestoreJob(
                result == null
                    ? job
                    : job.withResultFile(Objects.requireNonNull(copies.get(result.file())))));
      }
    }
  }

  private void restoreResult(JobRecord job, FileReference original, InputStream content) {
    log.commitFile(
        content::transferTo,
        copy -> {
          if (copy.sizeBytes() != original.sizeBytes() || copy.checksum() != original.checksum()) {
            throw new KeymineException(
                ErrorCode.INVALID_INPUT, "The backup has a corrupt result of job " + job.getId());
          }
          return new Command.RestoreJob(job.withResultFile(copy));
        });
  }

  private static void openEntry(ZipInputStream archive, String expectedName) throws IOException {
    ZipEntry entry = archive.getNextEntry();
    if (entry == null || !entry.getName().equals(expectedName)) {
      throw new IOException("it lacks the entry " + expectedName);
    }
  }
}
