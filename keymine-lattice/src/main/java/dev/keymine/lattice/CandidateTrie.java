package dev.keymine.lattice;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node of the prefix trie of candidates, highest bit first. Children are built on first use, so
 * the parts that no rows reach cost nothing. Thread-safe.
 *
 * <p>Two rows that agree on the node's path can violate a descendant only if the columns of {@link
 * #getOpenColumns} on which they agree weigh at least {@link #getThreshold}, together with their
 * heaviest {@link Anomaly}.
 */
public final class CandidateTrie {
  /** Nodes with at most this many descendants are searched linearly. */
  private static final int MAX_LINEAR_ITEM_COUNT = 12;

  private static final long[] NO_ITEMS = {};

  private final ColumnWeights weights;
  private final int wordCount;
  private final int column;
  private final ColumnSet pathClosure;
  private final int pathWeight;

  /** Three sets: the node's own RHS, the descendants' RHS, and the open columns. */
  private final long[] sets;

  private final int itemCount;
  private final int threshold;
  private final int anomalyMask;

  /**
   * Per descendant: the LHS, the RHS, the closure of the LHS, and a word with the least weight of a
   * refuting pair in its low half and the anomalies that count towards it in its high half.
   */
  private long[] items;

  private volatile CandidateTrie @Nullable [] children;

  /** The columns of {@link #children}, as a set. */
  private long[] childColumns = {};

  /** Validation state that is derived from the node. Races only repeat work. */
  private @Nullable Object attachment;

  /** Builds the root. The {@code anomalies} are sorted by descending weight. */
  public static CandidateTrie create(
      ItemBlock candidates, ColumnWeights weights, Anomaly[] anomalies) {
    int wordCount = candidates.wordCount();
    int stride = getStride(wordCount);
    long[] items = new long[candidates.size() * stride];
    long[] determining = new long[wordCount];
    for (int bit = 1; bit < weights.weights().length; bit++) {
      determining[bit >>> 6] |= weights.closures().get(bit).size() > 1 ? 1L << bit : 0;
    }
    for (int w = 0; w < wordCount; w++) {
      for (int i = 0, offset = 0; offset < items.length; i++, offset += stride) {
        long lhs = candidates.lhs()[w][i];
        items[offset + w] = lhs;
        items[offset + wordCount + w] = candidates.rhs()[w][i];
        items[offset + 2 * wordCount + w] |= lhs;
        for (long rest = lhs & determining[w]; rest != 0; rest &= rest - 1) {
          long[] closure =
              weights.closures().get(w * Long.SIZE + Long.numberOfTrailingZeros(rest)).words();
          for (int v = 0; v <= w; v++) {
            items[offset + 2 * wordCount + v] |= closure[v];
          }
        }
      }
    }
    for (int w = 0; w < wordCount; w++) {
      for (int offset = 0; offset < items.length; offset += stride) {
        items[offset + 3 * wordCount] += weights.weighWord(items[offset + 2 * wordCount + w], w);
      }
    }
    long[] rhs = new long[wordCount];
    for (int offset = 0; offset < items.length && anomalies.length > 0; offset += stride) {
      System.arraycopy(items, offset + wordCount, rhs, 0, wordCount);
      items[offset + 3 * wordCount] +=
          weighAnomalies(anomalies, items, offset + 2 * wordCount, rhs);
    }
    return new CandidateTrie(
        weights, wordCount * Long.SIZE, new ColumnSet(new long[wordCount]), items);
  }

  /**
   * Returns the anomalies that refuting an item implies, if each of its {@code rhs} implies one.
   */
  private static long weighAnomalies(
      Anomaly[] anomalies, long[] items, int closureOffset, long[] rhs) {
    long mask = 0;
    int weight = 0;
    for (int i = 0; i < anomalies.length; i++) {
      int equal = anomalies[i].equalColumn();
      int different = anomalies[i].differentColumn();
      if ((items[closureOffset + (equal >>> 6)] >>> equal & rhs[different >>> 6] >>> different & 1)
          != 0) {
        rhs[different >>> 6] &= ~(1L << different);
        mask |= 1L << i;
        weight = anomalies[i].weight();
      }
    }
    for (long word : rhs) {
      if (word != 0) {
        return 0;
      }
    }
    return mask << Integer.SIZE | weight;
  }

  /** Takes over {@code items}, whose left-hand sides all start with the path. */
  private CandidateTrie(ColumnWeights weights, int column, ColumnSet pathClosure, long[] items) {
    this.weights = weights;
    this.wordCount = pathClosure.words().length;
    this.column = column;
    this.pathClosure = pathClosure;
    this.pathWeight = weights.sumWeights(pathClosure);
    this.sets = new long[3 * wordCount];
    int stride = getStride(wordCount);
    int end = items.length;
    for (int offset = 0; offset < end; offset += stride) {
      if (findNextColumn(items, offset) == ItemBlock.KEY_BIT) {
        System.arraycopy(items, offset + wordCount, sets, 0, wordCount);
        end -= stride;
        System.arraycopy(items, end, items, offset, stride);
        break;
      }
    }
    for (int w = 0; w < wordCount; w++) {
      long rhs = 0;
      long closure = 0;
      for (int offset = 0; offset < end; offset += stride) {
        rhs |= items[offset + wordCount + w];
        closure |= items[offset + 2 * wordCount + w];
      }
      sets[wordCount + w] = rhs;
      sets[2 * wordCount + w] = closure & ~pathClosure.words()[w];
    }
    int minWeight = Integer.MAX_VALUE;
    long anomalyBits = 0;
    for (int offset = 0; offset < end; offset += stride) {
      minWeight = Math.min(minWeight, (int) items[offset + 3 * wordCount]);
      anomalyBits |= items[offset + 3 * wordCount];
    }
    this.threshold = minWeight - pathWeight;
    this.anomalyMask = (int) (anomalyBits >>> Integer.SIZE);
    this.itemCount = end / stride;
    this.items = items;
  }

  /** Returns the last column of the path. */
  public int getColumn() {
    return column;
  }

  /** Returns the weight of the path and of the columns that it determines. */
  public int getPathWeight() {
    return pathWeight;
  }

  public ColumnSet getOpenColumns() {
    return new ColumnSet(Arrays.copyOfRange(sets, 2 * wordCount, 3 * wordCount));
  }

  /** Returns the right-hand sides of the node's own candidate and of its descendants. */
  public ColumnSet getSubtreeRhs() {
    long[] rhs = new long[wordCount];
    for (int w = 0; w < wordCount; w++) {
      rhs[w] = sets[w] | sets[wordCount + w];
    }
    return new ColumnSet(rhs);
  }

  public int getThreshold() {
    return threshold;
  }

  /** Returns a bit for the index of each anomaly that counts towards the threshold. */
  public int getAnomalyMask() {
    return anomalyMask;
  }

  public int getDescendantCount() {
    return itemCount;
  }

  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  public CandidateTrie[] getChildren() {
    CandidateTrie[] built = children;
    return built != null ? built : buildChildren();
  }

  /** Returns whether {@code agreeSet} passes the weight test, which most pairs of rows fail. */
  public boolean reachesThreshold(long[] agreeSet, int anomalyWeight) {
    int weight = anomalyWeight + weights.weighWord(agreeSet[0] & sets[2 * wordCount], 0);
    for (int w = 1; w < wordCount; w++) {
      weight += weights.weighWord(agreeSet[w] & sets[2 * wordCount + w], w);
    }
    return weight >= threshold;
  }

  /**
   * Returns whether {@code agreeSet}, which contains the path, refutes the node's own candidate.
   */
  public boolean refutesOwn(long[] agreeSet) {
    return lacksAny(agreeSet, sets, 0);
  }

  /** Returns whether {@code agreeSet}, which contains the path, refutes a descendant. */
  public boolean refutesDescendant(long[] agreeSet, int anomalyWeight) {
    if (!lacksAny(agreeSet, sets, wordCount)) {
      return false;
    }
    if (itemCount <= MAX_LINEAR_ITEM_COUNT) {
      int stride = getStride(wordCount);
      for (int offset = 0; offset < itemCount * stride; offset += stride) {
        if (!lacksAny(agreeSet, items, offset) && lacksAny(agreeSet, items, offset + wordCount)) {
          return true;
        }
      }
      return false;
    }
    CandidateTrie[] nodes = getChildren();
    int end = nodes.length;
    for (int w = wordCount - 1; w >= 0; w--) {
      long columns = childColumns[w];
      end -= Long.bitCount(columns);
      // Visiting only the set bits avoids an unpredictable branch for each child.
      for (long rest = columns & agreeSet[w]; rest != 0; ) {
        long bit = Long.highestOneBit(rest);
        rest ^= bit;
        CandidateTrie child = nodes[end + Long.bitCount(columns & (bit - 1))];
        if (child.refutesOwn(agreeSet)
            || (child.reachesThreshold(agreeSet, anomalyWeight)
                && child.refutesDescendant(agreeSet, anomalyWeight))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean lacksAny(long[] agreeSet, long[] source, int offset) {
    long missing = source[offset] & ~agreeSet[0];
    for (int w = 1; w < wordCount; w++) {
      missing |= source[offset + w] & ~agreeSet[w];
    }
    return missing != 0;
  }

  private synchronized CandidateTrie[] buildChildren() {
    CandidateTrie[] built = children;
    if (built != null) {
      return built;
    }
    int stride = getStride(wordCount);
    int[] lengths = new int[column];
    int childCount = 0;
    for (int offset = 0; offset < itemCount * stride; offset += stride) {
      int bit = findNextColumn(items, offset);
      childCount += lengths[bit] == 0 ? 1 : 0;
      lengths[bit] += stride;
    }
    long[][] groups = new long[column][];
    for (int offset = 0; offset < itemCount * stride; offset += stride) {
      int bit = findNextColumn(items, offset);
      if (groups[bit] == null) {
        groups[bit] = new long[lengths[bit]];
      }
      lengths[bit] -= stride;
      System.arraycopy(items, offset, groups[bit], lengths[bit], stride);
    }
    built = new CandidateTrie[childCount];
    childColumns = new long[wordCount];
    for (int bit = 0, i = 0; bit < column; bit++) {
      if (groups[bit] != null) {
        childColumns[bit >>> 6] |= 1L << bit;
        built[i++] =
            new CandidateTrie(
                weights, bit, pathClosure.union(weights.closures().get(bit)), groups[bit]);
      }
    }
    if (itemCount > MAX_LINEAR_ITEM_COUNT) {
      items = NO_ITEMS;
    }
    children = built;
    return built;
  }

  /** Returns the highest LHS column after the path, or the key bit, which no LHS has. */
  private int findNextColumn(long[] source, int offset) {
    for (int w = (column - 1) >>> 6; w >= 0; w--) {
      long word = source[offset + w] & ColumnSet.maskBelow(column, w);
      if (word != 0) {
        return w * Long.SIZE + 63 - Long.numberOfLeadingZeros(word);
      }
    }
    return ItemBlock.KEY_BIT;
  }

  private static int getStride(int wordCount) {
    return 3 * wordCount + 1;
  }
}
