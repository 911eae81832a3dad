package dev.keymine.engine.validation.join;

import dev.keymine.lattice.CandidateTrie;
import org.jspecify.annotations.Nullable;

/** One key of a list. It is responsible for the candidates that contain it and no earlier key. */
final class JoinKey {
  final long columns;

  /** By signature word. */
  final long[] masks = new long[SignatureLayout.WORD_COUNT];

  /** The pairs for each row beyond which the join gives way to {@link #getFallbackTrie}. */
  final int maxPairsPerRow;

  private final JoinPlan plan;
  private final long[] keys;
  private final int index;
  private @Nullable CandidateTrie fallbackTrie;

  JoinKey(JoinPlan plan, long[] keys, int index, int maxPairsPerRow) {
    this.plan = plan;
    this.keys = keys;
    this.index = index;
    this.maxPairsPerRow = maxPairsPerRow;
    columns = keys[index];
    for (int word = 0; word < masks.length; word++) {
      masks[word] = plan.layout.computeMask(columns, word);
    }
  }

  /** Returns the key's candidates, for rows of which too many agree on it. */
  synchronized CandidateTrie getFallbackTrie() {
    if (fallbackTrie != null) {
      return fallbackTrie;
    }
    CandidateTrie trie = plan.createTrie(this::isResponsibleFor);
    if (plan.tryRetainTrie(trie)) {
      fallbackTrie = trie;
    }
    return trie;
  }

  private boolean isResponsibleFor(long lhs) {
    boolean responsible = (columns & ~lhs) == 0;
    for (int i = 0; i < index && responsible; i++) {
      responsible = (keys[i] & ~lhs) != 0;
    }
    return responsible;
  }
}
