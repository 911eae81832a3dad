package dev.keymine.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.server.protocol.MembershipDelta;
import dev.keymine.server.protocol.MembershipVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipCacheTest {
  private final MembershipCache cache =
      new MembershipCache(_ -> new MembershipDelta(MembershipVersion.NONE, List.of(), null));
  private long sequence;

  @Test
  void countsEachDeathOrRestartOnceUnlessTheWorkerWasDraining() {
    assertThat(applyEntry("first", /* alive= */ true, /* draining= */ false)).isZero();
    assertThat(applyEntry("first", /* alive= */ true, /* draining= */ false)).isZero();
    assertThat(applyEntry("second", /* alive= */ true, /* draining= */ false)).isEqualTo(1);
    assertThat(applyEntry("second", /* alive= */ false, /* draining= */ false)).isEqualTo(2);
    assertThat(applyEntry("third", /* alive= */ true, /* draining= */ false)).isEqualTo(2);
    assertThat(applyEntry("third", /* alive= */ true, /* draining= */ true)).isEqualTo(2);
    assertThat(applyEntry("third", /* alive= */ false, /* draining= */ true)).isEqualTo(2);
  }

  @Test
  void keepsAMemberWithoutAnEntryAndIgnoresALateDeltaOfAnotherDirectory() {
    applyEntry("first", /* alive= */ true, /* draining= */ false);

    cache.applyChanges(new MembershipDelta(new MembershipVersion(2, 0), List.of(), List.of("w")));
    cache.applyChanges(new MembershipDelta(new MembershipVersion(1, 9), List.of(), null));

    assertThat(cache.isAlive("w")).isTrue();
    assertThat(cache.getVersion()).isEqualTo(new MembershipVersion(2, 0));
  }

  /** Returns the count of lost workers afterwards. */
  private long applyEntry(String incarnation, boolean alive, boolean draining) {
    MembershipDelta.Entry entry =
        new MembershipDelta.Entry(
            new WorkerCapacity("w", 1, 1, draining), incarnation, "host", 1, alive);
    cache.applyChanges(
        new MembershipDelta(new MembershipVersion(1, ++sequence), List.of(entry), List.of("w")));
    return cache.countLostWorkers();
  }
}
