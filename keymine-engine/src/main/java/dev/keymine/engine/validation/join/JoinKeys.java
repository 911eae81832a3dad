package dev.keymine.engine.validation.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The keys on which the groups of one node and size class are joined. A key is responsible for the
 * candidates that contain it and no earlier key. Thread-safe.
 */
final class JoinKeys {
  private final JoinNode node;
  private final @Nullable AgreementModel childModel;
  private final List<Key> keys = new ArrayList<>();
  private final AtomicReferenceArray<@Nullable JoinNode> children;

  /**
   * A set of columns.
   *
   * @param masks by record word, the bits of the columns
   */
  record Key(long columns, long[] masks) {}

  /**
   * Takes the sets {@code keyColumns}, or only the empty one if all pairs are tested.
   *
   * @param childModel null if the children fit their own models
   */
  JoinKeys(JoinNode node, long[] keyColumns, @Nullable AgreementModel childModel) {
    this.node = node;
    this.childModel = childModel;
    for (long columns : keyColumns) {
      keys.add(new Key(columns, node.plan.computeMasks(columns)));
    }
    children = new AtomicReferenceArray<>(keyColumns.length);
  }

  boolean testsAllPairs() {
    return keys.size() == 1 && keys.getFirst().columns == 0;
  }

  int getCount() {
    return keys.size();
  }

  Key getKey(int index) {
    return keys.get(index);
  }

  /** Returns the node of the rows that agree on a key. A race only repeats work. */
  JoinNode getChild(int index) {
    JoinNode child = children.get(index);
    if (child == null) {
      long[] columns = keys.stream().limit(index + 1L).mapToLong(Key::columns).toArray();
      long[] earlier = Arrays.copyOf(columns, index);
      child =
          node.createChild(
              columns[index],
              lhs -> (columns[index] & ~lhs) == 0 && findContained(earlier, lhs) < 0,
              childModel);
      children.set(index, child);
    }
    return child;
  }

  /** Returns the index of the first of {@code keys} that {@code lhs} contains, or -1. */
  static int findContained(long[] keys, long lhs) {
    for (int i = 0; i < keys.length; i++) {
      if ((keys[i] & ~lhs) == 0) {
        return i;
      }
    }
    return -1;
  }
}
