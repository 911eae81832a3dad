package dev.keymine.engine.search.region.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.runtime.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedStatesTest {
  private final MemoryPool pool = new MemoryPool(900);
  private final RetainedStates states = new RetainedStates(pool);
  private final List<String> droppedNames = new ArrayList<>();

  @Test
  void evictsTheLeastRecentlyUsedStatesBeyondAThirdOfThePool() {
    RetainedStates.Owner first = retainState("first");
    var _ = retainState("second");
    var _ = retainState("third");
    states.removeOwner(first);
    assertThat(states.tryRetain(first, 100)).isTrue();
    var _ = retainState("fourth");

    assertThat(droppedNames).containsExactly("second");
    assertThat(pool.getReservedBytes()).isEqualTo(300);
    assertThat(states.tryRetain(() -> {}, 301)).isFalse();
  }

  @Test
  void givesWayToAReservationBeforeALaterCacheDoes() {
    pool.addReclaimer(_ -> droppedNames.add("row copy"));
    var _ = retainState("idle");
    states.removeOwner(retainState("running"));

    pool.reserve(900);

    assertThat(droppedNames).containsExactly("idle");
  }

  @Test
  void replacesAnOlderStateInAFullPoolAndOtherwiseRefuses() {
    var _ = retainState("old");
    pool.reserve(800);
    states.removeOwner(retainState("new"));
    pool.reserve(100);

    assertThat(droppedNames).containsExactly("old");
    assertThat(states.tryRetain(() -> {}, 100)).isFalse();
    assertThat(pool.getReservedBytes()).isEqualTo(900);
  }

  private RetainedStates.Owner retainState(String name) {
    RetainedStates.Owner owner = () -> droppedNames.add(name);
    assertThat(states.tryRetain(owner, 100)).isTrue();
    return owner;
  }
}
