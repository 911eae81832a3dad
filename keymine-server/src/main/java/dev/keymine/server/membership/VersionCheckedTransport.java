package dev.keymine.server.membership;

import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Treats a worker as down unless it has reported the leader's version. A worker of another version
 * would refuse some requests, and read files by its own rules for the others.
 */
public record VersionCheckedTransport(Transport transport, WorkerDirectory directory)
    implements Transport {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Blocks until this leader has a heartbeat of the worker, or has declared it dead. */
  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    while (directory.findReport(nodeId) == null
        && directory.getLiveness(nodeId) == WorkerDirectory.Liveness.UNKNOWN) {
      Futures.sleep(POLL_INTERVAL);
    }
    WorkerReport report = directory.findReport(nodeId);
    if (report != null && Version.haveSameSources(report.version(), Version.CURRENT)) {
      // The report is of an earlier process if an old release, whose heartbeats cannot be decoded,
      // has started at the same address.
      if (directory.getLiveness(nodeId) != WorkerDirectory.Liveness.DEAD
          || directory.probeProcess(nodeId)) {
        return sendToReportedProcess(nodeId, request);
      }
      report = null;
    }
    return CompletableFuture.failedFuture(createUnavailable(nodeId, report));
  }

  /** Another release refuses the request before the reported process is declared dead. */
  private <R> CompletableFuture<R> sendToReportedProcess(String nodeId, Request<R> request) {
    CompletableFuture<R> reply = transport.send(nodeId, request);
    CompletableFuture<R> checkedReply =
        reply.exceptionallyComposeAsync(
            failure ->
                KeymineException.from(failure).getCode() == ErrorCode.INVALID_ARGUMENT
                        && !directory.probeProcess(nodeId)
                    ? CompletableFuture.failedFuture(createUnavailable(nodeId, null))
                    : reply,
            Thread::startVirtualThread);
    // Passes on a cancellation.
    var _ = checkedReply.whenComplete((_, _) -> reply.cancel(true));
    return checkedReply;
  }

  private static KeymineException createUnavailable(String nodeId, @Nullable WorkerReport report) {
    return new KeymineException(
        ErrorCode.UNAVAILABLE,
        report == null
            ? nodeId + " is down, or runs another version than the leader"
            : "%s has version %s, but the leader has %s"
                .formatted(nodeId, report.version(), Version.CURRENT));
  }
}
