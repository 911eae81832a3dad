package dev.keymine.server.service;

import dev.keymine.api.RowCountChange;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.JobSubmission;
import dev.keymine.server.state.RowCountBaseline;
import dev.keymine.server.state.SeriesRecord;
import dev.keymine.server.state.SeriesRecord.Load;
import dev.keymine.server.state.SeriesTable;
import dev.keymine.server.state.TermLog;
import dev.keymine.server.state.migration.CheckReportMigration;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations on series, and the access to the row counts that checks compare with. A series is
 * limited to its owner and admins. An {@code ownerName} of null is the caller.
 */
public final class SeriesOperations {
  private static final System.Logger LOGGER = System.getLogger(SeriesOperations.class.getName());

  /** Both components are null if the viewer is no reader of the snapshot. */
  public record LoadView(@Nullable String snapshotName, @Nullable Long rowCount) {}

  /** A {@link SeriesRecord} as one user may see it. */
  public record SeriesView(
      String name, String ownerName, @Nullable LoadView baseline, List<LoadView> candidates) {}

  private final ClusterState state;
  private final TermLog log;

  SeriesOperations(ClusterState state, TermLog log) {
    this.state = state;
    this.log = log;
  }

  /** Returns the caller's series, or all for an admin, in name order. */
  public List<SeriesView> listSeries(User caller) {
    return state.readSeries(SeriesTable::listSeries).stream()
        .filter(series -> Permissions.isOwnerOrAdmin(caller, series.owner()))
        .map(series -> createView(caller, series))
        .toList();
  }

  /**
   * Creates or replaces a series, from exactly one of {@code snapshotName} and {@code rowCount}.
   */
  public SeriesView setBaseline(
      User caller,
      @Nullable String ownerName,
      String name,
      @Nullable String snapshotName,
      @Nullable String snapshotId,
      @Nullable Long rowCount) {
    String owner = checkChange(caller, ownerName, name);
    if ((snapshotName == null) == (rowCount == null)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "A baseline is either a snapshot or a row count");
    }
    User ownerUser = state.readUsers(users -> users.findById(owner));
    if (ownerUser == null) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND, "User '" + state.describeUser(owner) + "' does not exist");
    }
    Load baseline =
        snapshotName == null
            ? new Load(null, Objects.requireNonNull(rowCount), 0)
            : getReadableLoad(
                ownerUser, snapshotName, snapshotId, "snapshot '" + snapshotName + "'");
    SeriesRecord series = SeriesRecord.create(owner, name, baseline);
    var _ = log.quota().admitSeries(series, () -> log.submitOnce(new Command.SetSeries(series)));
    LOGGER.log(Level.INFO, "series=%s of %s set by %s".formatted(name, owner, caller.name()));
    return createView(caller, series);
  }

  /** For the owner and admins. */
  public SeriesView getSeries(User caller, @Nullable String ownerName, String name) {
    String owner = checkChange(caller, ownerName, name);
    SeriesRecord series = state.readSeries(table -> table.findSeries(owner, name));
    if (series == null) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "Series '" + name + "' does not exist");
    }
    return createView(caller, series);
  }

  public void deleteSeries(User caller, @Nullable String ownerName, String name) {
    String owner = checkChange(caller, ownerName, name);
    log.submitOnce(new Command.DeleteSeries(owner, name));
    LOGGER.log(Level.INFO, "series=%s of %s deleted by %s".formatted(name, owner, caller.name()));
  }

  /**
   * Returns {@code job} with the baseline that its rule states, or throws if the rule names none or
   * {@code caller} may not read it. The state machine resolves a series, when it adds the job.
   */
  JobSubmission bindBaseline(User caller, JobSubmission job) {
    RowCountChange rule = job.options().findRowCountChange();
    if (rule == null) {
      return job;
    }
    if (rule.previousRowCount() != null) {
      return job.withBaseline(new RowCountBaseline(null, rule.previousRowCount()));
    }
    if (rule.previousSnapshot() != null) {
      String subject = "the previous snapshot of '" + job.snapshotName() + "'";
      Load previous = getReadableLoad(caller, rule.previousSnapshot(), null, subject);
      return job.withBaseline(new RowCountBaseline(previous.snapshot(), previous.rowCount()));
    }
    String name = rule.series();
    if (name == null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "row_count_change has no baseline. Add 'series: NAME' to the rule, with a name from 'keymine series list' or a new one after 'keymine series set NAME --snapshot SNAPSHOT'. Or pass --previous-snapshot or --previous-rows (previous_snapshot or previous_rows in the rule)");
    }
    Identifiers.checkName("series", name);
    Stream.ofNullable(state.readSeries(table -> table.findSeries(job.owner(), name)))
        .flatMap(SeriesRecord::listSnapshots)
        .forEach(snapshot ->
            Permissions.checkReader(
                caller,
                "every snapshot of series '%1$s'; run 'keymine series set %1$s --snapshot NAME'"
                    .formatted(name),
                state.getAccess(job, snapshot)));
    return job;
  }

  /** The report of a check tells the name and the row count of its baseline. */
  void checkBaselineReader(User caller, JobRecord job) {
    JobSubmission check = new CheckReportMigration(state, log).migrateJob(job).submission();
    SnapshotAccess access = state.findBaselineAccess(check);
    if (access != null) {
      Permissions.checkReader(caller, "the previous snapshot of job " + job.getId(), access);
    }
  }

  /** Returns the owner of the series that {@code caller} may change. */
  private String checkChange(User caller, @Nullable String ownerName, String name) {
    Identifiers.checkName("series", name);
    String owner = ownerName == null ? caller.id() : resolveOwner(ownerName, name);
    Permissions.checkOwner(caller, owner, "Series '" + name + "'");
    state.checkRestoreFinished("no series can be changed");
    return owner;
  }

  /** Also finds a revoked owner of series {@code name}, by the name that the list shows. */
  private String resolveOwner(String ownerName, String name) {
    User user = state.readUsers(users -> users.findByName(ownerName));
    if (user != null) {
      return user.id();
    }
    for (SeriesRecord series : state.readSeries(SeriesTable::listSeries)) {
      if (series.name().equals(name) && state.describeUser(series.owner()).equals(ownerName)) {
        return series.owner();
      }
    }
    Identifiers.checkName("user", ownerName);
    return ownerName;
  }

  private Load getReadableLoad(
      User reader, String snapshotName, @Nullable String snapshotId, String subject) {
    SnapshotView view = state.getSnapshot(snapshotName, snapshotId);
    Permissions.checkReader(reader, subject, SnapshotAccess.of(view));
    return Load.of(view);
  }

  private SeriesView createView(User viewer, SeriesRecord series) {
    return new SeriesView(
        series.name(),
        state.describeUser(series.owner()),
        series.baseline() == null ? null : createView(viewer, series.owner(), series.baseline()),
        series.candidates().stream()
            .map(load -> createView(viewer, series.owner(), load))
            .toList());
  }

  private LoadView createView(User viewer, String owner, Load load) {
    if (load.snapshot() == null) {
      return new LoadView(null, load.rowCount());
    }
    return Permissions.allowsRead(viewer, state.getAccess(owner, load.snapshot()))
        ? new LoadView(load.snapshot().name(), load.rowCount())
        : new LoadView(null, null);
  }
}
