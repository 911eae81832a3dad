package dev.keymine.engine.join.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.join.protocol.CountJoins;
import dev.keymine.engine.join.protocol.JoinCounts;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoinCounterTest {
  @Test
  void countsAndRanksResultsBeyond64Bits() {
    JoinCounter counter = new JoinCounter(2);
    for (long rowCount : List.of(4_000_000_000L, 30_000_000_000L, 6_000_000_000L)) {
      ValueGroup group = new ValueGroup(2);
      group.addRows(0, rowCount);
      group.addRows(1, rowCount);
      counter.accept(group);
    }

    JoinCounts counts =
        CountJoins.Reply.createEmpty(1).merge(counter.getCounts()).joins().getFirst();

    assertThat(new BigInteger(counts.resultRowCount())).isEqualTo("952000000000000000000");
    assertThat(counts.heaviestValues())
        .extracting(JoinCounts.Value::leftRowCount)
        .containsExactly(30_000_000_000L, 6_000_000_000L, 4_000_000_000L);
  }
}
