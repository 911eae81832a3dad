package dev.keymine.server.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.keymine.api.RowAccess;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change of {@link ClusterState}. A command carries every time and random value that it needs.
 * The names of these records and of their components are the format of the Raft log.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
  /**
   * The first command of each leader. See {@link TermHistory}.
   *
   * @param distrustsSize whether a change of the epoch voids the declared size, since a forced
   *     rejoin may have lost the registration of a worker; false in older log entries
   * @param minJobEpoch the epoch to which a change of {@code epoch} raises the active jobs; 0,
   *     which changes none, in older log entries
   */
  record StartTerm(String epoch, String termId, boolean distrustsSize, long minJobEpoch)
      implements Command {
    /** The time exceeds the job epochs of every lost history, also after repeated rollbacks. */
    public StartTerm(String epoch, String termId) {
      this(epoch, termId, /* distrustsSize= */ true, /* minJobEpoch= */ System.currentTimeMillis());
    }
  }

  /**
   * Executes {@code command} unless one with this {@link RequestKey} has succeeded. Returns the
   * reply of the one that has.
   */
  record ExecuteOnce(String requestKey, Command command) implements Command {}

  record RecordLoss(TermHistory.Loss loss) implements Command {}

  record RegisterWorker(WorkerRegistration registration) implements Command {}

  record SetWorkerDraining(String workerId, boolean draining) implements Command {}

  /**
   * Retires a worker, whose replacement restores the count of workers before it has the shards.
   *
   * @param distrustsSize whether the size must be declared again; false in older log entries
   */
  record RemoveWorker(String workerId, boolean distrustsSize) implements Command {
    public RemoveWorker(String workerId) {
      this(workerId, /* distrustsSize= */ true);
    }
  }

  record SetClusterSize(int workerCount) implements Command {}

  record AddUser(UserRecord user) implements Command {}

  record RevokeUser(String userName) implements Command {}

  record ReplaceToken(String userName, String tokenHash) implements Command {}

  /** Replaces the permissions of the user with the name of {@code permissions}. */
  record SetPermissions(User permissions) implements Command {}

  /**
   * Enables what a restore has disabled.
   *
   * @param readerId a user's id, or {@link UserIds#EVERY_USER_UNCONFIRMED}
   * @param excludedSnapshotIds the snapshots that lose this reader instead
   */
  record ConfirmAccess(String readerId, List<String> excludedSnapshotIds) implements Command {}

  /** Returns the name and the id of the stored snapshot, with a slash between them. */
  record AddSnapshot(SnapshotRecord snapshot) implements Command {}

  /**
   * Precedes the first write of an upload or of a table's spools, so that its files may be deleted
   * if it fails.
   */
  record BeginUpload(String uploadId) implements Command {}

  /**
   * Replaces the workers that have an uploaded file or a spool.
   *
   * @param shardIndex null, for 0, before release 0.5.0
   */
  record SetUploadWorkers(
      String name, String snapshotId, List<String> workerIds, @Nullable Integer shardIndex)
      implements Command {
    SnapshotRecord updateRecord(SnapshotRecord stored) {
      return stored.withUploadWorkers(shardIndex == null ? 0 : shardIndex, workerIds);
    }
  }

  /** Replaces the expiry and the dispute of an upload whose {@link ExpiryDispute} is refuted. */
  record CorrectUploadExpiry(
      String name, String snapshotId, long expireTimeMillis, @Nullable ExpiryDispute dispute)
      implements Command {
    SnapshotRecord updateRecord(SnapshotRecord stored) {
      return stored.withExpiry(expireTimeMillis, dispute);
    }
  }

  /**
   * Ends the lasting disputes at {@code latestMillis}, if the leader has a reading, and begins
   * {@code dispute}, if there is one.
   */
  record RecordClockDispute(@Nullable Long latestMillis, @Nullable ClockDispute dispute)
      implements Command {}

  /** Deletes the coordinators' copy of a restored upload. */
  record ReleaseRestoredFile(String name, String snapshotId) implements Command {}

  /** {@code added} and {@code removed} are user ids. */
  record ChangeReaders(User caller, String name, List<String> added, List<String> removed)
      implements Command {}

  /**
   * Returns the snapshot's id.
   *
   * @param expectedId if given, any other snapshot of that name is {@code NOT_FOUND}
   * @param keepsRowCount true only in the log entries of release 0.4.0, whose snapshot enters the
   *     {@link LegacySeriesHistory}
   * @param onlyIfUnused whether a finished job prevents the deletion too; null in older log entries
   */
  record DeleteSnapshot(
      User caller,
      String name,
      @Nullable String expectedId,
      @Nullable Boolean keepsRowCount,
      @Nullable Boolean onlyIfUnused)
      implements Command {
    public DeleteSnapshot(User caller, String name, @Nullable String expectedId) {
      this(caller, name, expectedId, null, false);
    }

    public DeleteSnapshot(User caller, String name) {
      this(caller, name, null);
    }
  }

  /**
   * Returns the job's id.
   *
   * @param unreadableFileIds result files that must not answer the job; null in older log entries
   */
  record SubmitJob(JobSubmission submission, @Nullable List<String> unreadableFileIds)
      implements Command {
    public SubmitJob(JobSubmission submission) {
      this(submission, List.of());
    }
  }

  /** Entries whose epoch is over are skipped. */
  record ScheduleDrivers(List<Withdrawal> withdrawals, List<DriverStart> starts, long timeMillis)
      implements Command {}

  /**
   * Stores a result of a driver.
   *
   * @param keepsSavedLevels whether a saved result with more levels is kept. Null in older log
   *     entries, whose replay must not refer to a file that they caused to be deleted.
   */
  record CommitResult(
      DriverId driver, StoredResult result, long timeMillis, @Nullable Boolean keepsSavedLevels)
      implements Command {
    public CommitResult(DriverId driver, StoredResult result, long timeMillis) {
      this(driver, result, timeMillis, true);
    }
  }

  /** Completes a check that a release before 0.3.0 stored. A deleted job is skipped. */
  record AddVerdicts(String jobId, List<RuleVerdict> verdicts) implements Command {}

  /** Completes a check that a release before 0.4.0 stored. A deleted job is skipped. */
  record AddBaseline(String jobId, RowCountBaseline baseline) implements Command {}

  /** Completes a snapshot that a release before 0.5.0 stored. */
  record MigrateSnapshot(
      String name, String snapshotId, TableSchema schema, SnapshotVerdict verdict)
      implements Command {}

  record FailJob(DriverId driver, String reason, String message, long timeMillis)
      implements Command {}

  record CancelJob(User caller, String jobId, long timeMillis) implements Command {}

  /**
   * Deletes a finished job.
   *
   * @param olderFailure only in the log entries of release 0.4.0
   */
  @JsonIgnoreProperties("keepsVerdict")
  record DeleteJob(
      User caller, String jobId, LegacySeriesHistory.@Nullable DeletedFailure olderFailure)
      implements Command {}

  /** Creates or replaces a series. */
  record SetSeries(SeriesRecord series) implements Command {}

  record DeleteSeries(String owner, String name) implements Command {}

  /**
   * Replaces the {@link LegacySeriesHistory}. A series that exists is kept.
   *
   * @param deletedSnapshots who may read the baselines of stored checks, by snapshot id
   */
  record MigrateSeries(List<SeriesRecord> series, Map<String, SnapshotAccess> deletedSnapshots)
      implements Command {}

  record RecordRowAccess(RowAccess access) implements Command {}

  /**
   * Begins or continues a restore.
   *
   * @param exclusive see {@link RestoreStatus}; null in older log entries
   * @param whole the same
   * @param epochs see {@link Backup#epochs}
   */
  record BeginRestore(
      String backupId,
      @Nullable Boolean exclusive,
      @Nullable Boolean whole,
      @Nullable List<String> epochs)
      implements Command {
    public BeginRestore(String backupId, @Nullable List<String> epochs) {
      this(backupId, true, true, epochs);
    }
  }

  record RestoreSnapshot(SnapshotRecord snapshot) implements Command {}

  record RestoreJob(JobRecord job) implements Command {}

  record RestoreAuditEntries(List<RowAccess> entries) implements Command {}

  /**
   * Adds the rest of a backup.
   *
   * @param distrustsSize whether the backup's cluster size must be declared again; null in older
   *     log entries
   * @param disablesAccess whether tokens and grants await {@link ConfirmAccess}; false in older log
   *     entries
   */
  record FinishRestore(
      Backup.Settings settings, @Nullable Boolean distrustsSize, boolean disablesAccess)
      implements Command {}

  /**
   * Returns a running job to the queue.
   *
   * @param savedProgress the last that the driver has reported, or 0
   */
  record Withdrawal(
      DriverId driver, JobExecution.WithdrawalCause cause, String description, long savedProgress) {
    public Withdrawal(DriverId driver, JobExecution.WithdrawalCause cause, String description) {
      this(driver, cause, description, 0);
    }
  }

  /** Starts the job that is queued at the epoch of {@code queued}. */
  record DriverStart(DriverId queued, DriverPlacement placement) {}

  /** The outcome of a command: its value, or the code and the message of its refusal. */
  record Reply(@Nullable ErrorCode errorCode, String text) {
    String getValue() {
      if (errorCode != null) {
        throw new KeymineException(errorCode, text);
      }
      return text;
    }
  }
}
