package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.cli.terminal.JobText;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A snapshot of local files, in an engine in this process. */
final class LocalTable implements AutoCloseable {
  private final ScratchDirectory scratchDirectory;
  private final LocalEngine engine;
  private final Snapshot snapshot;
  private final JobReporter reporter;

  private LocalTable(
      ScratchDirectory scratchDirectory,
      LocalEngine engine,
      Snapshot snapshot,
      JobReporter reporter) {
    this.scratchDirectory = scratchDirectory;
    this.engine = engine;
    this.snapshot = snapshot;
    this.reporter = reporter;
  }

  /** Scans the files that {@code patterns} match. */
  static LocalTable open(List<String> patterns, FileSetOptions inputOptions, JobReporter reporter)
      throws IOException {
    return open(patterns, inputOptions, reporter, UnaryOperator.identity());
  }

  /** Scans only the columns that {@code projection} leaves scanned. */
  static LocalTable open(
      List<String> patterns,
      FileSetOptions inputOptions,
      JobReporter reporter,
      UnaryOperator<TableSchema> projection)
      throws IOException {
    SnapshotDefinition definition = inputOptions.defineLocalTable(patterns);
    ScratchDirectory scratchDirectory = ScratchDirectory.create();
    LocalEngine engine = LocalEngine.create(scratchDirectory.getPath());
    try {
      Snapshot snapshot =
          new LocalTables(engine, inputOptions, reporter).scanFiles(definition, projection);
      return new LocalTable(scratchDirectory, engine, snapshot, reporter);
    } catch (RuntimeException failure) {
      try (scratchDirectory;
          engine) {
        throw failure;
      }
    }
  }

  /** Runs a job. It fails where a cluster would hold it, since no replica can return here. */
  JobOutcome runJob(JobOptions options, boolean ranked, Consumer<JobOutcome> interimResults) {
    Thread driverThread = Thread.currentThread();
    AtomicReference<List<String>> changedFiles = new AtomicReference<>();
    Consumer<JobProgress> listener =
        progress -> {
          if (progress.unreachableShards().isEmpty()) {
            reporter.showProgress(progress);
          } else if (changedFiles.compareAndSet(null, progress.unreachableShards())) {
            driverThread.interrupt();
          }
        };
    try {
      return engine.runJob(snapshot, options, listener, interimResults, ranked);
    } catch (KeymineException failure) {
      if (changedFiles.get() == null) {
        throw failure;
      }
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "Changed or removed while being profiled: " + JobText.formatShards(changedFiles.get()),
          failure);
    } finally {
      if (changedFiles.get() != null) {
        Thread.interrupted();
      }
    }
  }

  /** {@code rowOutput} receives the rows of a listing of violations. */
  RuleOutcome runRuleJob(JobOptions options, OutputStream rowOutput) {
    return engine.runRuleJob(
        snapshot, options, reporter::showProgress, SearchConfig.DEFAULT, rowOutput);
  }

  @Nullable DatabaseSource findDatabaseSource() {
    return snapshot.source().database();
  }

  List<String> getColumnNames() {
    return snapshot.schema().columns().stream().map(TableColumn::name).toList();
  }

  Explanation explain(List<String> lhs, @Nullable String rhs, boolean nullsDistinct) {
    reporter.showActivity("check");
    return engine.explain(snapshot, lhs, rhs, nullsDistinct);
  }

  @Override
  public void close() {
    try (scratchDirectory) {
      engine.close();
    }
  }
}
