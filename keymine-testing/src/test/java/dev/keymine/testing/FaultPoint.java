package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Hashes;
import dev.keymine.engine.checkpoint.LogProtocol;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.rule.protocol.SampleGroups;
import dev.keymine.engine.search.fingerprint.protocol.CheckFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FetchFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.engine.search.fingerprint.protocol.ReleaseFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.SortFingerprints;
import dev.keymine.engine.search.ranking.MarkValues;
import dev.keymine.engine.search.region.protocol.ReadSets;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.engine.shuffle.protocol.GatherSplits;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.engine.shuffle.protocol.ReleaseLease;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.engine.snapshot.ReadRow;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The named points at which a fault is injected: a request type, in a stage of the work. A point's
 * ordinal is its random seed in {@link FaultMatrixTest}, so new points are appended.
 */
enum FaultPoint implements FaultSite {
  SCAN(ScanShard.class, ""),
  OPEN_ENCODING(OpenRun.class, "encode"),
  ENCODE_PLAN(PrepareShard.class, "encode"),
  TEMPLATES(RegisterTemplates.class, "encode"),
  DICTIONARY(AddValues.class, "encode"),
  STORE_COLUMNS(EncodeColumns.class, "encode"),
  SAMPLE(SampleRows.class, "seed"),
  LOAD_TASK(LoadTask.class, "search/wide"),
  NARROW_SEND(SortFingerprints.class, "seed"),
  NARROW_BLOCK(FetchFingerprints.class, "seed"),
  NARROW_CHECK(CheckFingerprints.class, "seed"),
  SUSPECT_SEND(PackRows.class, "seed/suspects"),
  SUSPECT_BLOCK(PullSlice.class, "seed/suspects"),
  WIDE_SEND(PackRows.class, "search/wide"),
  WIDE_BLOCK(PullSlice.class, "search/wide"),
  VALIDATION_TREE(ReadSets.class, "search/wide"),
  RELEASE_LEASE(ReleaseLease.class, "search"),
  CHECKPOINT(LogProtocol.Append.class, "search"),
  RANK(SortFingerprints.class, "rank"),
  EXPLAIN_SEND(PackRows.class, "explain"),
  EXPLAIN_FIND_ROWS(FindRows.class, "explain"),
  EXPLAIN_READ_ROW(ReadRow.class, "explain"),
  DICTIONARY_FIRST_HOP(RelayRequest.class, "encode", Routing.TWO_HOP),
  DICTIONARY_SECOND_HOP(AddValues.class, "encode", Routing.TWO_HOP),
  NARROW_FIRST_HOP(FetchFingerprints.Relayed.class, "seed", Routing.TWO_HOP),
  NARROW_SECOND_HOP(FetchFingerprints.class, "seed", Routing.TWO_HOP),
  WIDE_FIRST_HOP(PullSlice.Relayed.class, "search/wide", Routing.TWO_HOP),
  WIDE_SECOND_HOP(PullSlice.class, "search/wide", Routing.TWO_HOP),

  SAVE_DICTIONARIES(CloseDictionaries.class, "encode"),
  FINISH_ENCODING(FinishRun.class, "encode"),
  PROBE_SEND(SortFingerprints.class, "search"),
  VALIDATION(ValidateRows.class, "search/wide"),
  READ_SPLITS(GatherSplits.ReadSplits.class, "encode"),
  GATHER(GatherSplits.class, "encode"),
  NARROW_TAILS(FetchFingerprints.class, ""),
  NARROW_RELEASE(ReleaseFingerprints.class, "seed"),
  RULE_SAMPLE(SampleGroups.class, ""),
  RULE_CHECK(SortFingerprints.class, "rules"),
  RULE_SEND(PackRows.class, "rules"),
  RULE_COMPARE(CheckFingerprints.class, "rules"),
  RANK_BITMAPS(MarkValues.class, "rank"),
  GATHERED_SEND(PackRows.class, "search/wide"),
  GATHERED_NARROW_SEND(SortFingerprints.class, "seed"),
  FETCH_PAIRS(PullSlice.class, "search/wide"),
  PARTIAL_VALIDATION(ValidateRows.class, "search/wide");

  final Routing routing;
  final Class<?> requestType;
  private final String stagePrefix;

  FaultPoint(Class<?> requestType, String stagePrefix) {
    this(requestType, stagePrefix, Routing.DIRECT);
  }

  FaultPoint(Class<?> requestType, String stagePrefix, Routing routing) {
    this.routing = routing;
    this.requestType = requestType;
    this.stagePrefix = stagePrefix;
  }

  /**
   * Returns the job's {@code phase}, followed by the kind of the most recent shuffle of whole rows.
   */
  static String describeStage(String phase, @Nullable StreamPlan stream) {
    if (stream == null) {
      return phase;
    }
    if (stream.layout().hasRowCount()) {
      return "explain";
    }
    return phase + (stream.conflicts() != null ? "/suspects" : "/wide");
  }

  /**
   * Returns whether {@code request} belongs to the count of a rule. A profile sends those beside
   * its search, with the same fingerprints and records as an explanation.
   */
  static boolean countsRule(Request<?> request) {
    return switch (request) {
      case PackRows send -> send.streams().getFirst().layout().hasRowCount();
      case SortFingerprints sort -> isRulePlan(sort.plans().getFirst());
      case CheckFingerprints check -> isRulePlan(check.slices().getFirst().plan());
      default -> false;
    };
  }

  private static boolean isRulePlan(FingerprintPlan plan) {
    return plan.key().seed() == Hashes.mixBits(-1);
  }

  @Override
  public boolean matches(Request<?> request, String stage) {
    if (this == NARROW_TAILS
        && request instanceof FetchFingerprints fetch
        && fetch.selections().isEmpty()) {
      return false;
    }
    if (this == FETCH_PAIRS && request instanceof PullSlice pull && pull.recordIndexes() == null) {
      return false;
    }
    return requestType.isInstance(request) && stage.startsWith(stagePrefix);
  }

  /** Returns on how many workers the job at this point gathers its table. */
  int countGatherers() {
    return switch (this) {
      case READ_SPLITS -> 1;
      case GATHER, GATHERED_SEND, GATHERED_NARROW_SEND -> 3;
      default -> 0;
    };
  }

  boolean needsWideShuffles() {
    return stagePrefix.endsWith("wide");
  }

  @Override
  public Routing getRouting() {
    return routing;
  }

  @Override
  public int drawSkipCount(SplittableRandom random) {
    // The first pivot excludes no column, and so has whole records.
    if (this == PARTIAL_VALIDATION) {
      return random.nextInt(1, 4);
    }
    // A gatherer rarely has a third stage.
    if (this == GATHERED_SEND) {
      return random.nextInt(2);
    }
    return stagePrefix.startsWith("search") && this != PROBE_SEND ? random.nextInt(3) : 0;
  }

  @Override
  public JobOutcome runJob(FaultyCluster cluster, Snapshot snapshot) {
    JobTag tag = FaultyCluster.createTag("job", 1);
    SearchConfig.ShuffleMode mode =
        needsWideShuffles() ? SearchConfig.ShuffleMode.WIDE : SearchConfig.ShuffleMode.CHEAPEST;
    if (this == FETCH_PAIRS || this == PARTIAL_VALIDATION) {
      SearchConfig config =
          NearMissTable.createConfigBuilder(mode, 512).setForcesPartialRecords(true).build();
      JobOutcome outcome = cluster.runJob(FaultyCluster.DRIVER_ID, tag, snapshot, 0, config);
      assertThat(outcome.statistics().counters()).containsKey("partial_tasks");
      return outcome;
    }
    if (countGatherers() == 0) {
      return cluster.runJob(
          FaultyCluster.DRIVER_ID, tag, snapshot, 0, NearMissTable.createSearchConfig(mode));
    }
    SearchConfig config =
        NearMissTable.createSearchConfig(
            mode, countGatherers() == 1 ? SearchConfig.DEFAULT.maxWaveBytes() : 8192);
    JobOutcome outcome =
        cluster.runJob(FaultyCluster.DRIVER_ID, tag, snapshot, JobOptions.DEFAULT, config);
    Map<String, Long> counters = outcome.statistics().counters();
    if (!counters.containsKey("retries")) {
      assertThat(counters).containsEntry("gatherers", (long) countGatherers());
    }
    return outcome;
  }
}
