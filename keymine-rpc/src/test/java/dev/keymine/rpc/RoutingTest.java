package dev.keymine.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
  private record Link(String sourceId, String targetId) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 16, 17, 300, 1000})
  void connectsAllPairsWithFewLinksThatCarryOneKindOfHop(int workerCount) {
    List<String> workerIds = IntStream.range(0, workerCount).mapToObj(i -> "worker-" + i).toList();
    RelayGrid grid = new RelayGrid(workerIds);
    Set<Link> firstHops = new HashSet<>();
    Set<Link> secondHops = new HashSet<>();
    for (String senderId : workerIds) {
      List<String> relayIds = grid.listRelayIds(senderId);
      for (String targetId : workerIds) {
        String relayId = relayIds.get(grid.getColumnIndex(targetId));
        firstHops.add(new Link(senderId, relayId));
        secondHops.add(new Link(relayId, targetId));
      }
    }
    Map<String, Integer> socketCounts = new HashMap<>();
    Stream.concat(firstHops.stream(), secondHops.stream())
        .filter(link -> !link.sourceId().equals(link.targetId()))
        .flatMap(link -> Stream.of(link.sourceId(), link.targetId()))
        .forEach(workerId -> socketCounts.merge(workerId, 1, Integer::sum));

    assertThat(socketCounts.values())
        .allMatch(count -> count <= 4 * Math.ceil(Math.sqrt(workerCount)));
    firstHops.retainAll(secondHops);
    assertThat(firstHops).allMatch(link -> link.sourceId().equals(link.targetId()));
  }

  @Test
  void givesRelaysToASenderOutsideTheGrid() {
    RelayGrid grid = new RelayGrid(List.of("a", "b", "c", "d", "e"));

    assertThat(grid.listRelayIds("draining").stream().map(grid::getColumnIndex))
        .containsExactly(0, 1, 2);
  }

  @Test
  void usesRelaysByDefaultOnlyForManySmallWorkers() {
    assertThat(Routing.AUTOMATIC.usesRelays(1000, 13L << 20)).isTrue();
    assertThat(Routing.AUTOMATIC.usesRelays(16, 13L << 20)).isFalse();
    assertThat(Routing.AUTOMATIC.usesRelays(200, 8L << 30)).isFalse();
  }
}
