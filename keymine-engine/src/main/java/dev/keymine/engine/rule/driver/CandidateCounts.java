package dev.keymine.engine.rule.driver;

import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/** One left-hand side of an approximate search, and the removals counted for its open items. */
final class CandidateCounts {
  /** The LHS as bits of the search. */
  final ColumnSet lhs;

  private Candidate candidate;
  private long[] counts;

  CandidateCounts(ColumnSet lhs, Candidate candidate) {
    this.lhs = lhs;
    this.candidate = candidate;
    counts = new long[candidate.rhs().length];
  }

  static List<CandidateCounts> selectOpen(List<CandidateCounts> candidates) {
    return candidates.stream().filter(each -> each.counts.length > 0).toList();
  }

  /** Returns the task that counts each open item until it is above {@code limit} in all. */
  static CountRemovals createTask(
      List<CandidateCounts> candidates, long limit, long[] dominantCodes, boolean nullsDistinct) {
    long[][] limits = new long[candidates.size()][];
    for (int i = 0; i < limits.length; i++) {
      long[] counts = candidates.get(i).counts;
      limits[i] = new long[counts.length];
      Arrays.setAll(limits[i], rhs -> limit - counts[rhs]);
    }
    return new CountRemovals(
        candidates.stream().map(CandidateCounts::getCandidate).toList(),
        limits,
        dominantCodes,
        nullsDistinct);
  }

  /** Adds the replies to a task of {@code candidates}, and drops the items above {@code limit}. */
  static void addReplies(List<CandidateCounts> candidates, List<long[][]> replies, long limit) {
    for (int i = 0; i < candidates.size(); i++) {
      CandidateCounts each = candidates.get(i);
      for (long[][] reply : replies) {
        for (int rhs = 0; rhs < each.counts.length; rhs++) {
          each.counts[rhs] += reply[i][rhs];
        }
      }
      each.replaceCounts(each.counts, limit);
    }
  }

  /** Returns the LHS with the right-hand sides that are not refuted. */
  Candidate getCandidate() {
    return candidate;
  }

  long getCount(int rhsIndex) {
    return counts[rhsIndex];
  }

  long getMaxCount() {
    return Arrays.stream(counts).max().orElse(0);
  }

  void clearCounts() {
    Arrays.fill(counts, 0);
  }

  /** Sets the counts, and drops the items above {@code limit}. */
  void replaceCounts(long[] newCounts, long limit) {
    int[] rhs = candidate.rhs().clone();
    int keptCount = 0;
    for (int i = 0; i < rhs.length; i++) {
      if (newCounts[i] <= limit) {
        rhs[keptCount] = rhs[i];
        counts[keptCount++] = newCounts[i];
      }
    }
    candidate = new Candidate(candidate.lhs(), Arrays.copyOf(rhs, keptCount));
    counts = Arrays.copyOf(counts, keptCount);
  }
}
