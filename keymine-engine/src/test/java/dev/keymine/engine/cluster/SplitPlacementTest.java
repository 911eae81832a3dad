package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitPlacementTest {
  private final SplitPlacement placement =
      new SplitPlacement(TestSnapshots.createSnapshot("w0 w1", "w2"));

  @Test
  void movesShardToReachableReplica() {
    placement.assignShards(List.of("w0", "w2"));

    placement.moveSplits(placement.findReplicas("w0", new int[] {0}, List.of("w0", "w1", "w2")));

    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w1", "w2");
    assertThat(placement.getSplitsByWorker().get("w1")).containsExactly(0);
  }

  @Test
  void failsWithoutReachableReplica() {
    placement.assignShards(List.of("w0", "w2"));

    assertThatThrownBy(() -> placement.findReplicas("w0", new int[] {0}, List.of("w0", "w2")))
        .hasMessage("Shard s0 has no reachable replica");
  }

  @Test
  void assignsEachRowOnceFromCopies() {
    placement.assignSplits(createInventoryOfCopies());

    assertThat(
            placement.getSplitsByWorker().values().stream().mapToLong(placement::countRows).sum())
        .isEqualTo(3200);
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w0", "w3");
    assertThat(
            placement.findReplicas(
                "w0", new int[] {placement.layout.getSegmentId(0)}, List.of("w0", "w3")))
        .containsOnlyKeys("w3");
  }

  @Test
  void ignoresInventoryFromBeforeFault() {
    long staleVersion = placement.assignShards(List.of("w0", "w2"));
    long version = placement.assignShards(List.of("w1", "w2"));

    placement.rebalanceSenders(staleVersion, createInventoryOfCopies());
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w1", "w2");

    placement.rebalanceSenders(version, createInventoryOfCopies());
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w0", "w3");
  }

  @Test
  void sendsGatheredSplitsFromTheirGathererUntilTheyMoveOrAFaultOccurs() {
    placement.assignShards(List.of("w0", "w2"));

    placement.assignGatherers(Map.of(0, "w5", 1, "w5"));
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w5");
    assertThat(placement.getMaxRowCount()).isEqualTo(3200);

    placement.moveSplits(placement.findReplicas("w5", new int[] {0}, List.of("w1", "w5")));
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w1", "w5");

    placement.assignShards(List.of("w0", "w2"));
    assertThat(placement.getSplitsByWorker()).containsOnlyKeys("w0", "w2");
    assertThat(placement.isGathered()).isFalse();
  }

  @Test
  void sendsEachRowOnceAfterGatheredShardsAreDividedIntoSegments() {
    long version = placement.assignShards(List.of("w0", "w2"));
    placement.assignGatherers(Map.of(0, "w3", 1, "w5"));

    placement.rebalanceSenders(version, createInventoryOfCopies());

    assertThat(
            placement.getSplitsByWorker().values().stream()
                .flatMapToInt(Arrays::stream)
                .flatMap(id -> Arrays.stream(placement.layout.listPositions(id))))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, placement.layout.getSegmentCount()).boxed().toList());
    assertThat(placement.getSplitsByWorker()).doesNotContainKey("w5");
  }

  /** Worker w0 has shard 0, and w3 has the first segment of shard 0 and all segments of shard 1. */
  private SplitInventory createInventoryOfCopies() {
    List<Integer> segmentIds =
        IntStream.concat(IntStream.of(0), Arrays.stream(placement.layout.listPositions(1)))
            .mapToObj(placement.layout::getSegmentId)
            .toList();
    return new SplitInventory(
        placement.layout,
        Map.of("w0", new StoredSplits("e", List.of(0)), "w3", new StoredSplits("e", segmentIds)));
  }
}
