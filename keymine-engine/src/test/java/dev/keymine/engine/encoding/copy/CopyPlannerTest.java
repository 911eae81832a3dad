package dev.keymine.engine.encoding.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first letter of a worker's id is its host. Worker a0 has the shard, and a1 its copies. */
class CopyPlannerTest {
  private static final int ROW_COUNT = 1600;
  private static final SegmentLayout LAYOUT =
      new SegmentLayout(
          List.of(new Shard("s", List.of(new ShardLocation("a0", "s.csv")), 1, "c", ROW_COUNT)));
  private static final List<Integer> SEGMENT_IDS =
      IntStream.range(0, LAYOUT.getSegmentCount()).mapToObj(LAYOUT::getSegmentId).toList();

  @Test
  void acceptsTwoCopiesOnTheOnlyHost() {
    SplitInventory inventory = createInventory(Map.of("a2", List.of()));
    assertThat(inventory.countRedundantRows()).isEqualTo(ROW_COUNT);
    assertThat(planCopies(inventory)).isEmpty();
  }

  @Test
  void copiesAgainOnceThereIsASecondHost() {
    SplitInventory inventory = createInventory(Map.of("a2", List.of(), "b0", List.of()));
    assertThat(inventory.countRedundantRows()).isZero();
    assertThat(planCopies(inventory))
        .hasSameSizeAs(SEGMENT_IDS)
        .allMatch(copy -> copy.route().targetId().equals("b0"));

    SplitInventory copied = createInventory(Map.of("a2", List.of(), "b0", SEGMENT_IDS));
    assertThat(copied.countRedundantRows()).isEqualTo(ROW_COUNT);
    assertThat(planCopies(copied)).isEmpty();
  }

  @Test
  void makesNoThirdCopyOnOneHostWhileTheOtherHostRefusesCopies() {
    SplitInventory inventory = createInventory(Map.of("a2", List.of(), "b0", List.of()));
    assertThat(
            new CopyPlanner(inventory)
                .planCopies(route -> !route.targetId().equals("b0"), (_, _) -> 0))
        .isEmpty();
  }

  private static List<CopyPlanner.Copy> planCopies(SplitInventory inventory) {
    return new CopyPlanner(inventory).planCopies(_ -> true, (_, _) -> 0);
  }

  private static SplitInventory createInventory(Map<String, List<Integer>> otherSplitIds) {
    Map<String, StoredSplits> parts = new HashMap<>();
    parts.put("a0", new StoredSplits("encoding", List.of(0)));
    parts.put("a1", new StoredSplits("encoding", SEGMENT_IDS));
    otherSplitIds.forEach((id, splitIds) -> parts.put(id, new StoredSplits("encoding", splitIds)));
    return new SplitInventory(LAYOUT, parts, workerId -> workerId.substring(0, 1));
  }
}
