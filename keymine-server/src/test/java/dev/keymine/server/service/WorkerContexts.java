package dev.keymine.server.service;

import dev.keymine.engine.checkpoint.LogProtocol;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.file.SharedDisk;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Worker contexts that control the order of requests. */
final class WorkerContexts {
  private WorkerContexts() {}

  /** Both requests are asynchronous, and a worker refuses a checkpoint after the job's finish. */
  static WorkerContext orderFinishAfterSave(WorkerContext context) {
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    Transport ordered =
        new Transport() {
          @Override
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            if (request instanceof FinishJob finish && finish.tag().epoch() == 1) {
              saved.orTimeout(30, TimeUnit.SECONDS).join();
            }
            CompletableFuture<R> reply = context.transport().send(nodeId, request);
            var _ =
                reply.thenAccept(value -> {
                  if (value instanceof LogProtocol.Append.Reply stored
                      && stored.missingIndexes().length == 0) {
                    saved.complete(true);
                  }
                });
            return reply;
          }
        };
    return new WorkerContext(
        context.config(),
        ordered,
        context.dataRoot(),
        context.computePool(),
        context.memory(),
        context.jobs(),
        new SharedDisk(context.config().cacheDirectory()),
        () -> {},
        new KernelSelector());
  }
}
