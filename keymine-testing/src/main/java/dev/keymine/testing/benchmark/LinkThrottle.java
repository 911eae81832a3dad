package dev.keymine.testing.benchmark;

import dev.keymine.common.KeymineException;
import dev.keymine.testing.history.fault.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the loopback traffic of one process with {@code tc}, each way. The filters name the ports
 * of its connections, so a new connection is unlimited until the next poll.
 */
final class LinkThrottle {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String SENDING_CLASS = "1:1";
  private static final String RECEIVING_CLASS = "1:2";

  private final ProcessHandle process;
  private final Set<List<String>> knownPorts = new HashSet<>();
  private final CompletableFuture<Void> polling;
  private volatile boolean isRemoved;

  LinkThrottle(ProcessHandle process, long bytesPerSecond)
      throws IOException, InterruptedException {
    Commands.requireOwnNetwork("bin/benchmark-faults");
    this.process = process;
    runTc("qdisc add dev lo root handle 1: htb");
    for (String classId : List.of(SENDING_CLASS, RECEIVING_CLASS)) {
      runTc(
          "class add dev lo parent 1: classid %s htb rate %dbps burst 128k cburst 128k quantum 65536"
              .formatted(classId, bytesPerSecond));
    }
    addFilters();
    polling = CompletableFuture.runAsync(this::pollConnections, Thread::startVirtualThread);
  }

  /** Throws if a poll has failed, since a connection may then have been unlimited. */
  void removeLimit() throws IOException, InterruptedException {
    isRemoved = true;
    polling.join();
    runTc("qdisc del dev lo root");
  }

  private void pollConnections() {
    try {
      while (!isRemoved && process.isAlive()) {
        addFilters();
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      throw KeymineException.from(e);
    }
  }

  private void addFilters() throws IOException, InterruptedException {
    for (String line :
        Commands.runCommand("ss", "-tnpH", "state", "established").lines().toList()) {
      if (line.contains("pid=" + process.pid() + ",")) {
        // The two queue sizes precede the local and the remote address.
        List<String> ports =
            List.of(line.strip().split("\\s+", -1)).subList(2, 4).stream()
                .map(address -> address.substring(address.lastIndexOf(':') + 1))
                .toList();
        if (knownPorts.add(ports)) {
          addFilter(ports, SENDING_CLASS);
          addFilter(ports.reversed(), RECEIVING_CLASS);
        }
      }
    }
  }

  private static void addFilter(List<String> ports, String classId)
      throws IOException, InterruptedException {
    runTc(
        "filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport %s 0xffff match ip dport %s 0xffff flowid %s"
            .formatted(ports.getFirst(), ports.getLast(), classId));
  }

  private static void runTc(String arguments) throws IOException, InterruptedException {
    Commands.runCommand(("tc " + arguments).split(" ", -1));
  }
}
