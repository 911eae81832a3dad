package dev.keymine.engine.rule.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ComputePool;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSorterTest {
  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 1 << 17, 1 << 30})
  void sortsInUnsignedOrderForTwoIterators(long memoryBytes, @TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(memoryBytes);
    List<byte[]> expected = new ArrayList<>();
    try (ComputePool pool = new ComputePool(1);
        ExternalSorter sorter =
            new ExternalSorter(
                new SharedDisk(directory), pool.getShare("test", 1, true), memoryBytes)) {
      for (int i = 0; i < 20_000; i++) {
        // Many records are prefixes of others, and some are longer than a read buffer.
        byte[] record = new byte[random.nextInt(i % 100 == 0 ? 2000 : 14)];
        for (int j = 0; j < record.length; j++) {
          record[j] = (byte) (random.nextInt(4) == 0 ? random.nextInt(-1, 2) : 0);
        }
        expected.add(record);
        sorter.addRecord(record);
      }
      expected.sort(Arrays::compareUnsigned);
      List<Iterator<byte[]>> iterators = List.of(sorter.iterator(), sorter.iterator());
      for (byte[] record : expected) {
        iterators.forEach(iterator -> assertThat(iterator.next()).isEqualTo(record));
      }
      assertThat(iterators).noneMatch(Iterator::hasNext);
    }
  }

  @Test
  void mergesLongRecordsThatExceedTheHeapTogether(@TempDir Path directory) throws Exception {
    assertThat(SmallHeap.runMain(directory, "48m", LongRecordSorter.class, directory.toString()))
        .endsWith("sorted=100");
  }

  static final class LongRecordSorter {
    private LongRecordSorter() {}

    public static void main(String[] arguments) {
      try (ComputePool pool = new ComputePool(1);
          ExternalSorter sorter =
              new ExternalSorter(
                  new SharedDisk(Path.of(arguments[0])), pool.getShare("test", 1, true), 1 << 20)) {
        for (int i = 99; i >= 0; i--) {
          sorter.addRecord(Arrays.copyOf(new byte[] {(byte) i}, 1_000_000));
        }
        int count = 0;
        for (byte[] record : sorter) {
          count += record[0] == count && record.length == 1_000_000 ? 1 : 0;
        }
        System.out.println("sorted=" + count);
      }
    }
  }
}
