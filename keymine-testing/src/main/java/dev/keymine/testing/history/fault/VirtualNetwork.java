package dev.keymine.testing.history.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A network namespace for each node, joined by a router that drops packets on request. The router
 * is the namespace of this process, so clients reach every node during a partition.
 */
final class VirtualNetwork {
  /** The port on which every node accepts connections from other nodes. */
  static final int NODE_PORT = 7400;

  private final List<String> nodeIds;
  private final AtomicInteger nextPriority = new AtomicInteger(1);

  /** Routing rules that drop packets silently until they are removed. */
  record DropRules(List<String> rules) {
    void removeRules() throws IOException, InterruptedException {
      runBatch(rules.stream().map(rule -> "rule del " + rule).toList());
    }

    DropRules combineWith(DropRules other) {
      return new DropRules(Stream.concat(rules.stream(), other.rules.stream()).toList());
    }
  }

  VirtualNetwork(List<String> nodeIds) throws IOException, InterruptedException {
    Commands.requireOwnNetwork("bin/history-test");
    this.nodeIds = List.copyOf(nodeIds);
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    // A reverse-path filter would make every one-way rule drop both directions.
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf/all/rp_filter"), "0");
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf/default/rp_filter"), "0");
    for (String nodeId : nodeIds) {
      String device = "node" + nodeIds.indexOf(nodeId);
      String gateway = getSubnet(nodeId) + 1;
      runBatch(
          List.of(
              "netns add " + nodeId,
              "link add name " + device + " type veth peer name eth0 netns " + nodeId,
              "address add " + gateway + "/24 dev " + device,
              "link set dev " + device + " up"));
      Commands.runCommand(
          createProcess(nodeId, List.of("ip", "-batch", "-")),
          String.join(
              "\n",
              "link set dev lo up",
              "address add " + getAddress(nodeId) + "/24 dev eth0",
              "link set dev eth0 up",
              "route add 192.168.0.0/16 via " + gateway,
              ""));
    }
  }

  String getAddress(String nodeId) {
    return getSubnet(nodeId) + 2;
  }

  /** Returns a builder that runs {@code command} in the namespace of {@code nodeId}. */
  ProcessBuilder createProcess(String nodeId, List<String> command) {
    return new ProcessBuilder(
        Stream.concat(Stream.of("nsenter", "--net=/run/netns/" + nodeId), command.stream())
            .toList());
  }

  List<String> listOtherNodes(List<String> side) {
    return nodeIds.stream().filter(nodeId -> !side.contains(nodeId)).toList();
  }

  /** Drops all packets between {@code side} and the other nodes. */
  DropRules isolateNodes(List<String> side) throws IOException, InterruptedException {
    return dropPackets(side, listOtherNodes(side))
        .combineWith(dropPackets(listOtherNodes(side), side));
  }

  DropRules dropPackets(List<String> sources, List<String> targets)
      throws IOException, InterruptedException {
    return addRules(sources, targets, "");
  }

  /**
   * Cuts the connections that {@code sources} open. Those that {@code targets} open keep working.
   */
  DropRules dropConnections(List<String> sources, List<String> targets)
      throws IOException, InterruptedException {
    return addRules(sources, targets, "dport " + NODE_PORT);
  }

  private DropRules addRules(List<String> sources, List<String> targets, String selector)
      throws IOException, InterruptedException {
    int priority = nextPriority.getAndIncrement();
    List<String> rules =
        sources.stream()
            .flatMap(source ->
                targets.stream()
                    .map(target ->
                        "priority %d from %s to %s %s blackhole"
                            .formatted(priority, getAddress(source), getAddress(target), selector)))
            .toList();
    runBatch(rules.stream().map(rule -> "rule add " + rule).toList());
    return new DropRules(rules);
  }

  private String getSubnet(String nodeId) {
    return "192.168." + nodeIds.indexOf(nodeId) + ".";
  }

  private static void runBatch(List<String> commands) throws IOException, InterruptedException {
    Commands.runCommand(
        new ProcessBuilder("ip", "-batch", "-"), String.join("\n", commands) + "\n");
  }
}
