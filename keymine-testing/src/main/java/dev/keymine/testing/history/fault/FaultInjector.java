package dev.keymine.testing.history.fault;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.HistoryFile;
import dev.keymine.testing.history.record.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Injects one fault at a call, holds it, records it and heals it. */
record FaultInjector(NamespaceCluster cluster, HistoryFile history) {
  /** Long enough for the clients to have requests acknowledged. */
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(3);

  /** Several election timeouts, so that an election that is possible takes place. */
  private static final Duration ELECTION_INTERVAL = Duration.ofSeconds(8);

  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

  void injectNodeFault(NodeFault fault, ClusterNode node, Duration duration, Random random)
      throws IOException, InterruptedException {
    String name =
        JsonObject.formatEnum(fault)
            + (cluster.getWorkers().contains(node) ? " of a worker" : " of a coordinator");
    switch (fault) {
      case PAUSE -> {
        node.sendSignal("STOP");
        holdFault(name, List.of(node.getId()), true, duration);
        node.sendSignal("CONT");
      }
      case KILL, POWER_LOSS, EMPTY_DISK, OLD_DISK, DAMAGED_LOG, CORRUPT_CACHE ->
          restartNode(name, fault, node, duration, random);
      case PARTITION, ISOLATE, ONE_WAY_PACKETS, ONE_WAY_CONNECTIONS ->
          cutNetwork(name, fault, node, duration, random);
    }
  }

  void killDriver(ClusterNode worker, Duration duration) throws IOException, InterruptedException {
    worker.killProcess();
    holdFault("kill of a driver with an interim result", List.of(worker.getId()), true, duration);
    worker.startProcess();
  }

  void cutPowerOfAllNodes(boolean keepNames) throws IOException, InterruptedException {
    List<ClusterNode> nodes = cluster.listNodes();
    nodes.forEach(ClusterNode::sendKill);
    for (ClusterNode node : nodes) {
      node.waitForExit();
      node.getDisk().dropUnsyncedWrites(keepNames);
    }
    holdFault("power_loss of all nodes", listIds(nodes), true, Duration.ZERO);
    cluster.startNodes();
  }

  /** Cuts the power of all nodes while a coordinator syncs a file whose name has this prefix. */
  void tearWritesOfAllNodes(String namePrefix, Random random)
      throws IOException, InterruptedException {
    for (ClusterNode node : cluster.getCoordinators()) {
      node.getDisk().blockSyncs(namePrefix);
    }
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (cluster.getCoordinators().stream().noneMatch(node -> node.getDisk().hasBlockedSync())) {
      if (Instant.now().isAfter(deadline)) {
        throw new IllegalStateException(
            "No coordinator synced " + namePrefix + " within " + START_TIMEOUT);
      }
      Thread.sleep(10);
    }
    List<ClusterNode> nodes = cluster.listNodes();
    nodes.forEach(ClusterNode::sendKill);
    for (ClusterNode node : nodes) {
      node.waitForExit();
      node.getDisk().tearUnsyncedWrites(random);
    }
    holdFault("torn write of " + namePrefix, listIds(nodes), true, Duration.ZERO);
    cluster.startNodes();
  }

  /**
   * Commits on a bare majority, makes all but its leader forget, and lets them meet only the
   * members that missed the commits. They are a majority too, and must not elect a leader. Of five
   * coordinators two lose their disks, and the two that lag restart with them.
   */
  void offerElectionToLostDisks(boolean empty, Random random)
      throws IOException, InterruptedException {
    List<ClusterNode> followers = new ArrayList<>(cluster.getCoordinators());
    followers.remove(cluster.findLeader());
    Collections.shuffle(followers, random);
    List<ClusterNode> lagging = followers.subList(0, followers.size() / 2);
    List<ClusterNode> victims = followers.subList(lagging.size(), followers.size());
    for (ClusterNode victim : victims) {
      victim.sendSignal("STOP");
      Thread.sleep(100); // A system call that is in progress still changes the directory.
      victim.getDisk().saveBackup();
      victim.sendSignal("CONT");
    }
    VirtualNetwork network = cluster.getNetwork();
    VirtualNetwork.DropRules lagRules = network.isolateNodes(listIds(lagging));
    holdFault("partition of a minority", listIds(lagging), false, COMMIT_INTERVAL);
    boolean isPair = victims.size() > 1;
    List<ClusterNode> restarted = isPair ? followers : victims;
    for (ClusterNode node : restarted) {
      node.killProcess();
    }
    for (ClusterNode victim : victims) {
      damageDisk(empty ? NodeFault.EMPTY_DISK : NodeFault.OLD_DISK, victim.getDisk(), random);
    }
    VirtualNetwork.DropRules electionRules = network.isolateNodes(listIds(followers));
    lagRules.removeRules();
    for (ClusterNode node : restarted) {
      node.startProcess();
    }
    for (ClusterNode node : restarted) {
      cluster.waitUntilListening(node, START_TIMEOUT);
    }
    String diskKind = empty ? "empty" : "old";
    holdFault(
        isPair
            ? "election with two " + diskKind + " disks"
            : "election with an " + diskKind + " disk",
        listIds(followers),
        false,
        ELECTION_INTERVAL);
    electionRules.removeRules();
  }

  /**
   * Changes the row of each shard that breaks an item, while the worker has no cache to use
   * instead.
   */
  void changeSourceFiles(ClusterNode worker) throws IOException, InterruptedException {
    worker.killProcess();
    worker.getDisk().eraseAll();
    Path dataRoot = cluster.getDataRoot(worker.getId());
    FileDamage.toggleLastRows(dataRoot);
    worker.startProcess();
    if (cluster.waitUntilRecovered(START_TIMEOUT)) {
      // No copy on this worker may be read, just as if it did not run.
      holdFault("changed source files", List.of(worker.getId()), true, COMMIT_INTERVAL);
    }
    FileDamage.toggleLastRows(dataRoot);
  }

  private void restartNode(
      String name, NodeFault fault, ClusterNode node, Duration duration, Random random)
      throws IOException, InterruptedException {
    VirtualNetwork.DropRules rules =
        cluster
            .getNetwork()
            .isolateNodes(fault == NodeFault.POWER_LOSS ? List.of(node.getId()) : List.of());
    node.killProcess();
    damageDisk(fault, node.getDisk(), random);
    // Corrupt copies accumulate until they are read, so only one of five coordinators gets them.
    if (cluster.getCoordinators().size() == 5
        && cluster.getCoordinators().getFirst().equals(node)) {
      FileDamage.corruptFiles(node.getDisk().getStateDirectory().resolve("files"), random);
    }
    holdFault(name, List.of(node.getId()), true, duration);
    rules.removeRules();
    node.startProcess();
  }

  private static void damageDisk(NodeFault fault, SimulatedDisk disk, Random random)
      throws IOException, InterruptedException {
    switch (fault) {
      case POWER_LOSS -> disk.dropUnsyncedWrites(random.nextBoolean());
      case EMPTY_DISK -> disk.eraseAll();
      case OLD_DISK -> disk.restoreBackup();
      case DAMAGED_LOG -> disk.damageRaftFile(random);
      case CORRUPT_CACHE -> FileDamage.corruptFiles(disk.getStateDirectory(), random);
      default -> disk.saveBackup();
    }
  }

  private void cutNetwork(
      String name, NodeFault fault, ClusterNode node, Duration duration, Random random)
      throws IOException, InterruptedException {
    VirtualNetwork network = cluster.getNetwork();
    List<String> side =
        listIds(
            cluster.listNodes().stream()
                .filter(other ->
                    other.equals(node) || (fault == NodeFault.PARTITION && random.nextInt(3) == 0))
                .toList());
    // A one-way cut spares some nodes, so that they disagree about who is reachable.
    List<String> peers =
        network.listOtherNodes(side).stream().filter(_ -> random.nextInt(4) > 0).toList();
    boolean outbound = random.nextBoolean();
    List<String> sources = outbound ? side : peers;
    List<String> targets = outbound ? peers : side;
    VirtualNetwork.DropRules rules =
        switch (fault) {
          case ONE_WAY_PACKETS -> network.dropPackets(sources, targets);
          case ONE_WAY_CONNECTIONS -> network.dropConnections(sources, targets);
          default -> network.isolateNodes(side);
        };
    holdFault(name, side, false, duration);
    rules.removeRules();
  }

  private void holdFault(String name, List<String> nodeIds, boolean stopped, Duration duration)
      throws InterruptedException {
    long startMicros = history.getTimeMicros();
    Thread.sleep(duration);
    history.appendInterval(
        Operation.INJECT_FAULT,
        name,
        startMicros,
        new JsonObject().set(stopped ? "stopped_nodes" : "cut_nodes", nodeIds));
  }

  private static List<String> listIds(List<ClusterNode> nodes) {
    return nodes.stream().map(ClusterNode::getId).toList();
  }
}
