package dev.keymine.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.JobStatistics;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.protocol.ConfirmLeader;
import dev.keymine.server.protocol.DeliverResult;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.FetchMembership;
import dev.keymine.server.protocol.FetchSpecification;
import dev.keymine.server.protocol.MembershipDelta;
import dev.keymine.server.protocol.MembershipVersion;
import dev.keymine.server.protocol.ReportFailure;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DriverHostTest {
  private static final MembershipDelta NO_WORKERS =
      new MembershipDelta(MembershipVersion.NONE, List.of(), List.of());

  private final RequestRouter router = new RequestRouter();
  private final AtomicLong term = new AtomicLong(1);
  private final CompletableFuture<ErrorCode> reportedCode = new CompletableFuture<>();
  private DriverHost host;

  @BeforeEach
  void startHost() {
    InMemoryTransport transport = new InMemoryTransport();
    transport.addNode("leader", router);
    host =
        new DriverHost(
            (_, listener) -> computeResult(listener),
            new LeaderClient(transport, Set.of("leader")),
            new MembershipCache(_ -> NO_WORKERS));
    router.register(ConfirmLeader.class, _ -> new ConfirmLeader.Reply(term.get()));
    router.register(FetchMembership.class, _ -> NO_WORKERS);
    router.register(
        FetchSpecification.class,
        _ ->
            new JobSpecification(
                new JobTag("job", 1, "user", JobOptions.Priority.NORMAL),
                new Snapshot("id", "table", TableSchema.ofParquet(List.of()), List.of()),
                JobOptions.DEFAULT,
                0,
                1 << 20));
    router.registerAction(ReportFailure.class, report -> reportedCode.complete(report.code()));
  }

  @AfterEach
  void stopHost() {
    host.close();
  }

  @Test
  void reportsThePhaseStoreWithoutAnEstimateDuringTheDelivery() {
    CompletableFuture<JobProgress> deliveryProgress = new CompletableFuture<>();
    router.register(
        DeliverResult.class,
        _ -> {
          deliveryProgress.complete(host.listDrivers().getFirst().progress());
          return Acknowledgement.INSTANCE;
        });

    host.applyAssignments(List.of(new DriverId("job", 1)));

    assertThat(deliveryProgress)
        .succeedsWithin(Duration.ofSeconds(60))
        .extracting(JobProgress::phase, JobProgress::remainingSeconds, JobProgress::keyCount)
        .containsExactly("store", -1.0, 7L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversAgainToAFullDiskOnlyAfterAChangeOfLeader(boolean changesLeader) {
    AtomicInteger deliveryCount = new AtomicInteger();
    CompletableFuture<Boolean> isStored = new CompletableFuture<>();
    router.registerAction(
        DeliverResult.class,
        _ -> {
          switch (deliveryCount.incrementAndGet()) {
            case 1 -> {
              term.addAndGet(changesLeader ? 1 : 0);
              throw new KeymineException(ErrorCode.UNAVAILABLE, "The leader does not answer");
            }
            case 2 -> throw new KeymineException(ErrorCode.DISK_FULL, "The disk is full");
            default -> isStored.complete(true);
          }
        });

    host.applyAssignments(List.of(new DriverId("job", 1)));

    assertThat(CompletableFuture.anyOf(isStored, reportedCode))
        .succeedsWithin(Duration.ofSeconds(60))
        .isEqualTo(changesLeader ? Boolean.TRUE : ErrorCode.DISK_FULL);
  }

  private static ComputedResult computeResult(JobListener listener) {
    JobStatistics statistics = JobViews.createEmptyStatistics(9);
    listener.reportProgress(
        new JobProgress(
            "rank", List.of(), false, List.of(), 2, 2, 4, 7, 0, 42, 0, List.of(), statistics));
    return new ComputedResult(
        new ResultSummary(null, List.of(), 4, 7, 0, "", statistics),
        List.of(new byte[1]),
        null,
        () -> {});
  }
}
