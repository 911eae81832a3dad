package dev.keymine.lattice;

import dev.keymine.common.Hashes;
import java.util.ArrayList;
import java.util.List;

/** A thread-safe set of distinct agree sets. */
public final class AgreeSetCollector {
  private static final int STRIPE_BITS = 5;

  private final int wordCount;
  private final List<Stripe> stripes = new ArrayList<>();

  public AgreeSetCollector(int wordCount) {
    this.wordCount = wordCount;
    for (int i = 0; i < 1 << STRIPE_BITS; i++) {
      stripes.add(new Stripe(wordCount));
    }
  }

  /** Adds a copy of {@code set}, and returns whether it is new. */
  public boolean add(long[] set) {
    long hash = 0;
    for (long word : set) {
      hash = Hashes.addWord(hash, word);
    }
    return stripes.get((int) (hash >>> -STRIPE_BITS)).add(set, (int) (hash >>> 27));
  }

  /** Adds the first {@code count} sets of a word-major list. */
  public void addAll(long[][] sets, int count) {
    for (int i = 0; i < count; i++) {
      add(ColumnSet.read(sets, i).words());
    }
  }

  /** Returns the sets in word-major layout, once no thread adds any. */
  public long[][] toArrays() {
    List<SetList> lists = new ArrayList<>();
    for (Stripe stripe : stripes) {
      lists.add(stripe.sets);
    }
    return SetList.concatenate(wordCount, lists);
  }

  private static final class Stripe {
    private final SetList sets;

    /**
     * An entry is a hash in the high half, and one more than an index into sets in the low half.
     */
    private long[] slots = new long[16];

    Stripe(int wordCount) {
      sets = new SetList(wordCount);
    }

    synchronized boolean add(long[] set, int hash) {
      int slot = getFirstSlot(hash);
      for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
        if ((int) (slots[slot] >>> 32) == hash && matches((int) slots[slot] - 1, set)) {
          return false;
        }
      }
      sets.add(set);
      slots[slot] = (long) hash << 32 | sets.size();
      if (sets.size() * 2 > slots.length) {
        growTable();
      }
      return true;
    }

    private int getFirstSlot(int hash) {
      return hash >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
    }

    private boolean matches(int index, long[] set) {
      for (int w = 0; w < set.length; w++) {
        if (sets.getWords()[w][index] != set[w]) {
          return false;
        }
      }
      return true;
    }

    private void growTable() {
      long[] entries = slots;
      slots = new long[entries.length * 4];
      for (long entry : entries) {
        if (entry != 0) {
          int slot = getFirstSlot((int) (entry >>> 32));
          while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
          }
          slots[slot] = entry;
        }
      }
    }
  }
}
