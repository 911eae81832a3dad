package dev.keymine.engine.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SendWindowTest {
  private static final Duration STALL = Duration.ofSeconds(1);

  @Test
  void attributesAStallToTheReducerThatAcknowledgesLast() throws InterruptedException {
    CompletableFuture<Acknowledgement> lateReply = new CompletableFuture<>();
    AtomicInteger blockCount = new AtomicInteger();
    Transport transport =
        new Transport() {
          @Override
          @SuppressWarnings("unchecked")
          public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
            blockCount.incrementAndGet();
            return (CompletableFuture<R>)
                (nodeId.equals("b")
                    ? lateReply
                    : CompletableFuture.completedFuture(Acknowledgement.INSTANCE));
          }
        };
    JobTag tag = new JobTag("job", 1, "user", JobOptions.Priority.NORMAL);
    SendRows request =
        new SendRows(
            tag, 1, "encoding", new int[0], List.of(), new short[0], List.of("a", "b", "c"), null);
    SendWindow window = new SendWindow(transport, request, 1, 30, 60);
    ByteSlice slice = ByteSlice.allocate(10);
    Thread sender =
        Thread.startVirtualThread(() -> {
          for (int sequence = 0; sequence < 5; sequence++) {
            window.addBatch(sequence, 0, new ByteSlice[] {slice, slice, slice});
          }
          window.flushBatches();
        });
    while (blockCount.get() < 6 || sender.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(blockCount).hasValue(6);
    Thread.sleep(STALL);
    lateReply.complete(Acknowledgement.INSTANCE);
    sender.join();
    assertThat(blockCount).hasValue(15);
    assertThat(window.stallNanos[1]).isGreaterThanOrEqualTo(STALL.toNanos());
    assertThat(window.stallNanos[0] + window.stallNanos[2]).isLessThan(window.stallNanos[1]);
  }
}
