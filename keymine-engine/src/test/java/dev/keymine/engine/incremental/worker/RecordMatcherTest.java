package dev.keymine.engine.incremental.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.kernel.record.RecordLayout;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The memory of a matcher is reserved. */
class RecordMatcherTest {
  private static final int RECORD_COUNT = 1_000_000;

  @Test
  void reservesWhatItAllocatesForEqualDeletedRows() {
    RecordLayout layout =
        RecordLayout.create(0, new int[] {0}, new int[] {8})
            .appendField(NewRows.ID_COLUMN, 48)
            .appendField(RecordLayout.NEW_ROW_COLUMN, 1);
    long[] records = new long[RECORD_COUNT * layout.getWordCount() + 1];
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    AtomicLong reservedBytes = new AtomicLong();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    RowRequests.UnmatchedRows rows =
        new RecordMatcher(layout, records, reservedBytes::addAndGet)
            .findUnmatchedRows(List.of(new int[] {0}));

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    assertThat(rows.deletedDigests()[0]).hasSize(RECORD_COUNT);
    assertThat(reservedBytes.get()).isBetween(allocatedBytes, 2 * allocatedBytes);
  }
}
