package dev.keymine.testing.benchmark;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Futures;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.rpc.socket.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.apache.commons.io.FileUtils;

/**
 * Sends slices all-to-all among the nodes of one process over loopback. Each second it prints the
 * throughput, the CPU time per byte of both ends together, and another job's round-trip time.
 *
 * <p>Arguments: NODES SLICE_BYTES (plain|tls) BUSY_THREAD_COUNT SECONDS
 */
public final class TransportBenchmark {
  private static final int REQUESTS_PER_NODE = 8;
  private static final JobTag BULK_JOB = new JobTag("bulk", 1, "a", JobOptions.Priority.HIGH);
  private static final JobTag SMALL_JOB = new JobTag("small", 1, "b", JobOptions.Priority.NORMAL);

  record Block(JobTag tag, ByteSlice data) implements Request<Long> {}

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int nodeCount = Integer.parseInt(arguments[0]);
    Block block = new Block(BULK_JOB, ByteSlice.allocate(Integer.parseInt(arguments[1])));
    Path directory = Files.createTempDirectory("keymine-transport-");
    try {
      List<SocketTransport> nodes = startNodes(nodeCount, arguments[2].equals("tls"), directory);
      LongAdder byteCount = new LongAdder();
      for (int i = 0; i < nodeCount * REQUESTS_PER_NODE; i++) {
        int sourceIndex = i % nodeCount;
        Thread.startVirtualThread(() -> {
          while (true) {
            int targetIndex =
                (sourceIndex + ThreadLocalRandom.current().nextInt(1, nodeCount)) % nodeCount;
            byteCount.add(nodes.get(sourceIndex).call("node" + targetIndex, block));
          }
        });
      }
      for (int i = Integer.parseInt(arguments[3]); i > 0; i--) {
        Thread.ofPlatform().daemon().start(TransportBenchmark::occupyCore);
      }
      for (int second = Integer.parseInt(arguments[4]); second > 0; second--) {
        measureOneSecond(nodes.getFirst(), byteCount);
      }
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  private static List<SocketTransport> startNodes(int nodeCount, boolean tls, Path directory)
      throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(directory);
    CredentialFiles.createSecretIfMissing(directory, CredentialFiles.LOOPBACK_KEY);
    RequestRouter router = new RequestRouter();
    router.register(Block.class, block -> (long) block.data().length());
    Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    List<SocketTransport> nodes = new ArrayList<>();
    for (int i = 0; i < nodeCount; i++) {
      TransportConfig config =
          new TransportConfig(
              "node" + i, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      NodeIdentity node = new NodeIdentity(config.nodeId(), false);
      NodeCredentials credentials =
          NodeCredentials.load(tls ? authority.issueCredentials(node, List.of()) : directory, node);
      nodes.add(SocketTransport.start(config, credentials, router, addresses::get));
      addresses.put(config.nodeId(), nodes.getLast().getLocalAddress());
    }
    return nodes;
  }

  private static void measureOneSecond(SocketTransport node, LongAdder byteCount) {
    long startCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    byteCount.reset();
    List<Double> roundTripMillis = new ArrayList<>();
    while (System.nanoTime() - startNanos < 1_000_000_000) {
      long requestNanos = System.nanoTime();
      node.call("node1", new Block(SMALL_JOB, ByteSlice.allocate(100)));
      roundTripMillis.add((System.nanoTime() - requestNanos) / 1e6);
      Futures.sleep(Duration.ofMillis(10));
    }
    Collections.sort(roundTripMillis);
    double bytes = byteCount.doubleValue();
    System.out.printf(
        "%.0f MB/s, %.2f CPU ns/byte, small request median %.2f ms, max %.2f ms%n",
        bytes * 1e3 / (System.nanoTime() - startNanos),
        (getCpuNanos() - startCpuNanos) / bytes,
        roundTripMillis.get(roundTripMillis.size() / 2),
        roundTripMillis.getLast());
  }

  private static void occupyCore() {
    while (!Thread.interrupted()) {
      ThreadLocalRandom.current().nextLong();
    }
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
