package dev.keymine.engine.validation.trie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.ColumnSet;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairScannerTest {
  /** Codes of up to eight bits are their own signatures, so the scan is then exact. */
  @ParameterizedTest
  @CsvSource({"200, 5, 200, 8", "30, 70, 900, 8", "100, 20, 400, 56"})
  void passesEachPairThatReachesTheThresholdOnce(
      int seedCount, int columnCount, int maxRowCount, int maxCodeBits) {
    PairScanner scanner = new PairScanner();
    boolean exact = maxCodeBits <= ValidateRows.MAX_ANOMALY_CODE_BITS;
    int selectiveCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      RandomStream stream = new RandomStream(seed, columnCount, maxRowCount, maxCodeBits);
      int anomalyCount = exact ? stream.random.nextInt(3) : 0;
      ScanInputs inputs =
          new ScanInputs(
              stream.sentColumns.toArray(),
              stream.random.ints(columnCount + (long) anomalyCount, 0, 25).toArray(),
              stream.random.ints(anomalyCount, -1, columnCount).toArray(),
              stream.random.ints(anomalyCount, 0, columnCount).toArray());
      int threshold = stream.random.nextInt(-1, 7 * columnCount);
      int rowCount = stream.rows.size();
      int wordCount = stream.layout.getWordCount();
      BitSet expected = new BitSet();
      BitSet grouped = new BitSet();
      for (int start = 0; start < rowCount - 1; ) {
        int end = stream.random.nextInt(start + 2, rowCount + 1);
        scanner.addGroup(Groups.createSingle(rowCount, wordCount).rows, start, end);
        for (int i = start; i < end; i++) {
          for (int j = i + 1; j < end; j++) {
            ColumnSet agreeSet = stream.computeAgreeSet(stream.rows.get(i), stream.rows.get(j));
            grouped.set(i * rowCount + j);
            expected.set(i * rowCount + j, sumWeights(inputs, agreeSet) >= threshold);
          }
        }
        start = end;
      }
      BitSet actual = new BitSet();

      // A pair that is passed twice disappears.
      scanner.scanPairs(
          stream.packRecords(stream.rows),
          new RowComparator(stream.createTask(stream.empty, List.of(), ValidationLimits.DEFAULT)),
          inputs,
          threshold,
          (first, second) -> actual.flip(first / wordCount * rowCount + second / wordCount));

      assertThat(expected.stream().filter(pair -> !actual.get(pair))).as("seed %d", seed).isEmpty();
      BitSet permitted = exact ? expected : grouped;
      assertThat(actual.stream().filter(pair -> !permitted.get(pair)))
          .as("seed %d", seed)
          .isEmpty();
      selectiveCount += expected.isEmpty() || actual.equals(grouped) ? 0 : 1;
    }
    assertThat(selectiveCount).as("scans that passed some pairs only").isGreaterThan(seedCount / 3);
  }

  private static int sumWeights(ScanInputs inputs, ColumnSet agreeSet) {
    int[] columns = inputs.columns();
    int sum = 0;
    for (int i = 0; i < columns.length; i++) {
      sum += agreeSet.contains(columns[i]) ? inputs.weights()[i] : 0;
    }
    for (int i = 0; i < inputs.equalInputs().length; i++) {
      boolean equal =
          inputs.equalInputs()[i] < 0 || agreeSet.contains(columns[inputs.equalInputs()[i]]);
      if (equal && !agreeSet.contains(columns[inputs.differentInputs()[i]])) {
        sum += inputs.weights()[columns.length + i];
      }
    }
    return sum;
  }
}
