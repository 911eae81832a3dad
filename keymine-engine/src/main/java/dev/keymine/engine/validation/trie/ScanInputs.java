package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;

/**
 * What the pair scan adds up at one trie node: an input for each column, and then one for each
 * anomaly.
 *
 * @param columns the open columns, and with weight 0 the others in which an anomaly differs
 * @param weights by input
 * @param equalInputs by anomaly, the input of its equal column, or -1 if that is equal in every
 *     pair
 * @param differentInputs by anomaly, the input of its different column
 */
record ScanInputs(int[] columns, int[] weights, int[] equalInputs, int[] differentInputs) {
  static ScanInputs create(CandidateTrie node, ValidateRows.Task task) {
    Anomaly[] anomalies = new Anomaly[Integer.bitCount(node.getAnomalyMask())];
    ColumnSet open = node.getOpenColumns();
    ColumnSet scanned = open;
    for (int i = 0, rest = node.getAnomalyMask(); rest != 0; i++, rest &= rest - 1) {
      anomalies[i] = task.anomalies()[Integer.numberOfTrailingZeros(rest)];
      scanned = scanned.with(anomalies[i].differentColumn());
    }
    int[] columns = scanned.toArray();
    int[] weights = new int[columns.length + anomalies.length];
    for (int i = 0; i < columns.length; i++) {
      weights[i] = open.contains(columns[i]) ? task.weights().weights()[columns[i]] : 0;
    }
    int[] equalInputs = new int[anomalies.length];
    int[] differentInputs = new int[anomalies.length];
    for (int i = 0; i < anomalies.length; i++) {
      int equalColumn = anomalies[i].equalColumn();
      weights[columns.length + i] = anomalies[i].weight();
      equalInputs[i] = open.contains(equalColumn) ? Arrays.binarySearch(columns, equalColumn) : -1;
      differentInputs[i] = Arrays.binarySearch(columns, anomalies[i].differentColumn());
    }
    return new ScanInputs(columns, weights, equalInputs, differentInputs);
  }

  /** Returns the weight that corresponds to the chance that an input is set for a pair. */
  int getSurprisal(int input) {
    int anomaly = input - columns.length;
    return weights[input]
        + (anomaly < 0 || equalInputs[anomaly] < 0 ? 0 : weights[equalInputs[anomaly]]);
  }
}
