package dev.keymine.engine.rule.driver;

import dev.keymine.api.Contract;
import dev.keymine.api.JobColumnTypes;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobType;
import dev.keymine.api.PartialReason;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FileLocator;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.engine.join.driver.ForeignKeyFinder;
import dev.keymine.engine.join.driver.TableJoiner;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.spi.Snapshot;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The job that runs a {@link RuleTask}: a check, a listing of rows or an approximate search. */
public final class RuleJob implements JobKind<RuleOutcome> {
  private static final Duration NO_TIMEOUT = Duration.ofDays(10_000);

  /** The memory of the driver of {@link #explain}. */
  public static final long EXPLAIN_MEMORY_BYTES = 16 << 20;

  private final RowOutput rowOutput;
  private final boolean waitsForShards;
  private final RuleSettings.NullMode defaultNulls;

  /**
   * Where a listing writes its {@link ViolationFile}.
   *
   * @param sizeLimit maps the bytes that the listing needs so far to those that it may take
   */
  public record RowOutput(OutputStream stream, LongUnaryOperator sizeLimit) {
    /** For the tasks that list no rows. */
    public static final RowOutput NONE = new RowOutput(OutputStream.nullOutputStream(), 0);

    public RowOutput(OutputStream stream, long maxBytes) {
      this(stream, _ -> maxBytes);
    }
  }

  private RuleJob(RowOutput rowOutput, boolean waitsForShards, boolean nullsDistinct) {
    defaultNulls = nullsDistinct ? RuleSettings.NullMode.DISTINCT : RuleSettings.NullMode.EQUAL;
    this.rowOutput = rowOutput;
    this.waitsForShards = waitsForShards;
  }

  /**
   * Runs the job until it ends. Faults are retried, and an interrupt cancels it.
   *
   * @param waitsForShards see {@link JobKind#waitsForShards}
   */
  public static RuleOutcome runJob(
      WorkerContext context,
      JobSpecification specification,
      JobListener listener,
      SearchConfig config,
      RowOutput rowOutput,
      boolean waitsForShards) {
    JobOptions options = specification.options();
    options.checkColumns(specification.snapshot().schema());
    JobSnapshots snapshots = JobColumnTypes.declareTypes(options, specification.getSnapshots());
    Objects.requireNonNull(options.task()).checkReferences(snapshots);
    // Each stated rule has its own treatment of NULL, which RulePlan expresses in columns.
    JobOptions sessionOptions =
        options.getType() == JobType.APPROXIMATE ? options : options.withEqualNulls();
    return JobDriver.runJob(
        context,
        new JobSpecification(
            specification.tag(),
            snapshots.own(),
            sessionOptions,
            specification.remainingMillis(),
            specification.driverMemoryBytes(),
            List.of(),
            /* savesBaseline= */ false,
            snapshots.referenced(),
            specification.elapsedMillis()),
        listener,
        config,
        new RuleJob(rowOutput, waitsForShards, options.nullsDistinct()));
  }

  /**
   * Checks a contract of only {@code lhs -> rhs}, or of the key {@code lhs} if {@code rhs} is null.
   *
   * @throws KeymineException {@code SHARD_UNAVAILABLE} if a shard has no reachable copy
   */
  public static Explanation explain(
      WorkerContext context,
      JobTag tag,
      Snapshot snapshot,
      List<String> lhs,
      @Nullable String rhs,
      boolean nullsDistinct,
      JobListener listener) {
    JobOptions options =
        new JobOptions(-1, 0, List.of(), List.of(), false, nullsDistinct, tag.priority(), 0)
            .withTask(RuleTask.ofContract(new Contract(0, List.of(), List.of(new Rule(lhs, rhs)))));
    RuleOutcome outcome =
        runJob(
            context,
            new JobSpecification(tag, snapshot, options, 0, EXPLAIN_MEMORY_BYTES),
            listener,
            SearchConfig.DEFAULT,
            RowOutput.NONE,
            /* waitsForShards= */ false);
    return ((RuleReport.Check) outcome.report()).rules().getFirst().explanation();
  }

  @Override
  public boolean waitsForShards() {
    return waitsForShards;
  }

  @Override
  public RuleOutcome computeResult(ClusterSession jobSession, JobSpecification specification) {
    RuleTask task = Objects.requireNonNull(jobSession.options.task());
    ClusterSession session =
        task.needsEncoding()
            ? jobSession
            : new ClusterSession(jobSession, new FileLocator(List.of(jobSession.snapshot)));
    long memoryBytes = specification.driverMemoryBytes();
    if (task.maxError() != null) {
      ApproximateSearch search = new ApproximateSearch(session, memoryBytes);
      PartialReason reason;
      try {
        Optional<Boolean> fitted =
            runInTime(session, specification, "search", search::searchLevels);
        reason =
            fitted.isEmpty()
                ? PartialReason.TIMEOUT
                : fitted.get() ? null : PartialReason.RESULT_TOO_LARGE;
      } catch (KeymineException e) {
        reason = PartialReason.fromFailure(e);
      }
      RuleReport.Approximate report = search.getReport();
      if (reason == null && report.checkedLevel() < report.columnCount()) {
        reason = PartialReason.MAX_LHS;
      }
      return new RuleOutcome(reason, report, session.statistics.getStatistics());
    }
    Supplier<RuleReport> work = planWork(session, task, specification);
    RuleReport report =
        runInTime(session, specification, "check", work)
            .orElseThrow(() ->
                new KeymineException(
                    ErrorCode.LIMIT_EXCEEDED, "The timeout passed before all rows were checked"));
    return new RuleOutcome(null, report, session.statistics.getStatistics());
  }

  private Supplier<RuleReport> planWork(
      ClusterSession session, RuleTask task, JobSpecification specification) {
    long memoryBytes = specification.driverMemoryBytes();
    JobSnapshots snapshots = specification.getSnapshots();
    TableJoiner joiner = new TableJoiner(session, snapshots);
    ForeignKeyChecker foreignKeys = new ForeignKeyChecker(session, joiner);
    Rule join = task.join();
    if (join != null) {
      return () -> joiner.describeJoin(join);
    } else if (task.inclusions() instanceof RuleTask.Inclusions(var search, var maxError)) {
      return new ForeignKeyFinder(session, snapshots, search, maxError)::findInclusions;
    } else if (task.listing().listsContract()) {
      return new ContractLister(session, defaultNulls, memoryBytes, rowOutput, foreignKeys)
          ::writeViolations;
    } else if (task.contract() != null) {
      ContractChecker checker =
          new ContractChecker(session, task.contract(), defaultNulls, memoryBytes);
      return () ->
          foreignKeys
              .addChecks(checker.checkContract())
              .withColumnTypes(specification.options().columnTypes());
    }
    return new ViolationLister(session, defaultNulls, memoryBytes, rowOutput, foreignKeys)
        ::writeViolations;
  }

  /** Encodes the table and runs {@code work}. Returns nothing if the job's timeout passes first. */
  private static <T> Optional<T> runInTime(
      ClusterSession session, JobSpecification specification, String phase, Supplier<T> work) {
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    long remainingMillis = specification.remainingMillis();
    Deadlines.runWithin(
        remainingMillis == 0 ? NO_TIMEOUT : Duration.ofMillis(remainingMillis),
        () -> {
          session.phases.startPhase("encode");
          session.attempts.awaitSplits();
          session.phases.startPhase(phase);
          result.set(session.table.runOnOneEncoding(work));
          session.phases.startPhase("");
        });
    session.statistics.startPhase("", List.of());
    return Optional.ofNullable(result.get());
  }
}
