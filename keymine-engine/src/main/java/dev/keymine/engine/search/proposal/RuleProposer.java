package dev.keymine.engine.search.proposal;

import dev.keymine.common.Compute;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proposes the keys and dependencies of up to three columns that few sampled pairs violate, and far
 * fewer than for each subset of the LHS. Rows with a NULL in the LHS do not count.
 */
public final class RuleProposer {
  /** At most this share of the pairs that agree on an LHS differs on its RHS. */
  private static final double MAX_VIOLATION_RATE = 0.25;

  /** Each column of an LHS leaves at most this share of the violations. */
  private static final double MAX_REMAINING_SHARE = 0.2;

  /** With fewer expected violations, their absence is no evidence. */
  private static final double MIN_EXPECTED_COUNT = 4;

  /** At most this share of the sampled rows repeats a value of a single-column key. */
  private static final double MAX_REPEATED_SHARE = 0.01;

  private static final int MAX_PAIR_COUNT = 1024;

  /** Only this many columns are combined, evenly spread from the least to the most selective. */
  private static final int MAX_COMBINED_COUNT = 128;

  private final PairSampler sampler;
  private final int bitCount;
  private final ColumnSet empty;

  /** By bit, the share of all pairs that differ on it. */
  private final float[] emptyLhsRates;

  /** The same among the pairs that agree on one column, by that column. */
  private final float[][] singleRates;

  /** The same for two columns, by their indexes in {@link #combined}, the higher one first. */
  private final float[][][] doubleRates;

  /** The bits that a composite LHS can have, from the least to the most selective. */
  private final int[] combined;

  private RuleProposer(PairSampler sampler, int bitCount) {
    this.sampler = sampler;
    this.bitCount = bitCount;
    empty = ColumnSet.empty(bitCount);
    emptyLhsRates = sampler.sampleAnyPairs().measureViolationRates();
    singleRates = new float[bitCount][];
    int[] bits =
        IntStream.range(1, bitCount)
            .boxed()
            .sorted(Comparator.comparingDouble(bit -> emptyLhsRates[bit]))
            .mapToInt(Integer::intValue)
            .toArray();
    int count = Math.min(bits.length, MAX_COMBINED_COUNT);
    combined = IntStream.range(0, count).map(i -> bits[i * bits.length / count]).toArray();
    doubleRates = new float[count][count][];
  }

  /**
   * Returns the proposals, those with a shorter LHS first. They depend only on the arguments'
   * values.
   *
   * @param rows a uniform sample
   * @param columnIndexes the table columns; bit {@code i + 1} stands for {@code columnIndexes[i]}
   * @param adjacentAgreeSets of pairs of adjacent rows, for an LHS on which few of {@code rows}
   *     agree
   * @param maxLhsSize a value above 3 counts as 3
   */
  public static List<RuleProposal> proposeRules(
      CodeSource rows,
      int[] columnIndexes,
      List<ColumnSet> adjacentAgreeSets,
      int maxLhsSize,
      Compute compute) {
    RuleProposer proposer =
        new RuleProposer(
            new PairSampler(rows, columnIndexes, adjacentAgreeSets, MAX_PAIR_COUNT),
            columnIndexes.length + 1);
    List<List<RuleProposal>> parts = new ArrayList<>();
    for (int i = 0; i < columnIndexes.length; i++) {
      parts.add(new ArrayList<>());
    }
    if (maxLhsSize >= 1) {
      compute.runAll(parts.size(), i -> proposer.addSingleRules(i + 1, parts.get(i)));
    }
    if (maxLhsSize >= 2) {
      compute.runAll(
          proposer.combined.length,
          i -> proposer.addCompositeRules(i, maxLhsSize >= 3, parts.get(i)));
    }
    return parts.stream()
        .flatMap(List::stream)
        .map(proposer::applyDoubleRates)
        .filter(RuleProposer::isSignificant)
        .sorted(Comparator.comparingInt(proposal -> proposal.lhs().size()))
        .toList();
  }

  private void addSingleRules(int bit, List<RuleProposal> proposals) {
    SampledPairs pairs = sampler.samplePairs(sampler.listGroups(bit), bit, bit);
    singleRates[bit] = pairs.measureViolationRates();
    int rowCount = sampler.getRowCount();
    int repeatedCount = sampler.countRepeatedRows(bit);
    if (repeatedCount <= MAX_REPEATED_SHARE * rowCount) {
      proposals.add(
          new RuleProposal(empty.with(bit), ItemBlock.KEY_BIT, rowCount, repeatedCount, rowCount));
    }
    for (int rhsBit = 1; rhsBit < bitCount; rhsBit++) {
      addDependency(
          empty.with(bit),
          rhsBit,
          pairs.getSize(),
          pairs.countAgreeing(rhsBit),
          emptyLhsRates[rhsBit],
          proposals);
    }
  }

  /** Adds the composite rules whose most selective column is {@code combined[firstIndex]}. */
  private void addCompositeRules(
      int firstIndex, boolean addsTriples, List<RuleProposal> proposals) {
    int first = combined[firstIndex];
    int[] groups = sampler.listGroups(first);
    SampledPairs firstPairs = sampler.samplePairs(groups, first, first);
    for (int secondIndex = 0; secondIndex < firstIndex; secondIndex++) {
      int second = combined[secondIndex];
      if (isNearlyImplied(first, second)) {
        continue;
      }
      ColumnSet lhs = empty.with(first, second);
      SampledPairs pairs = sampler.samplePairs(groups, first, second);
      float[] rates = pairs.measureViolationRates();
      doubleRates[firstIndex][secondIndex] = rates;
      addKey(lhs, firstPairs, second, emptyLhsRates[second], proposals);
      for (int rhsBit = 1; rhsBit < bitCount; rhsBit++) {
        addDependency(
            lhs,
            rhsBit,
            pairs.getSize(),
            pairs.countAgreeing(rhsBit),
            Math.min(singleRates[first][rhsBit], singleRates[second][rhsBit]),
            proposals);
      }
      for (int thirdIndex = 0; addsTriples && thirdIndex < secondIndex; thirdIndex++) {
        int third = combined[thirdIndex];
        if (!isNearlyImplied(first, third) && !isNearlyImplied(second, third)) {
          float rate = Math.max(singleRates[first][third], singleRates[second][third]);
          addKey(lhs.with(third), pairs, third, Math.max(rate, emptyLhsRates[third]), proposals);
          addTripleDependencies(lhs.with(third), pairs, third, rates, proposals);
        }
      }
    }
  }

  private void addTripleDependencies(
      ColumnSet lhs, SampledPairs pairs, int third, float[] rates, List<RuleProposal> proposals) {
    int pairCount = pairs.countAgreeing(third);
    for (int rhsBit = 1; rhsBit < bitCount && pairCount >= MIN_EXPECTED_COUNT; rhsBit++) {
      addDependency(
          lhs, rhsBit, pairCount, pairs.countAgreeing(third, rhsBit), rates[rhsBit], proposals);
    }
  }

  private boolean isNearlyImplied(int first, int second) {
    return singleRates[first][second] <= MAX_REPEATED_SHARE * emptyLhsRates[second]
        || singleRates[second][first] <= MAX_REPEATED_SHARE * emptyLhsRates[first];
  }

  /** By chance, {@code pairs} would differ on {@code lastBit} at {@code differenceRate}. */
  private static void addKey(
      ColumnSet lhs,
      SampledPairs pairs,
      int lastBit,
      double differenceRate,
      List<RuleProposal> proposals) {
    RuleProposal key =
        new RuleProposal(
            lhs,
            ItemBlock.KEY_BIT,
            pairs.getSize(),
            pairs.countAgreeing(lastBit),
            pairs.getSize() * (1 - differenceRate));
    if (isSignificant(key)) {
      proposals.add(key);
    }
  }

  private static void addDependency(
      ColumnSet lhs,
      int rhsBit,
      int pairCount,
      int agreeingCount,
      double subsetRate,
      List<RuleProposal> proposals) {
    RuleProposal dependency =
        new RuleProposal(lhs, rhsBit, pairCount, pairCount - agreeingCount, subsetRate * pairCount);
    if (!lhs.contains(rhsBit) && isSignificant(dependency)) {
      proposals.add(dependency);
    }
  }

  /**
   * Lowers the expected violations of a dependency on three columns to those of its best subset.
   */
  private RuleProposal applyDoubleRates(RuleProposal proposal) {
    if (proposal.lhs().size() < 3 || proposal.rhsBit() == ItemBlock.KEY_BIT) {
      return proposal;
    }
    int[] indexes =
        IntStream.range(0, combined.length)
            .filter(i -> proposal.lhs().contains(combined[i]))
            .toArray();
    double rate =
        Math.min(
            doubleRates[indexes[2]][indexes[0]][proposal.rhsBit()],
            doubleRates[indexes[1]][indexes[0]][proposal.rhsBit()]);
    return new RuleProposal(
        proposal.lhs(),
        proposal.rhsBit(),
        proposal.pairCount(),
        proposal.violationCount(),
        Math.min(proposal.expectedViolationCount(), rate * proposal.pairCount()));
  }

  private static boolean isSignificant(RuleProposal proposal) {
    return proposal.expectedViolationCount() >= MIN_EXPECTED_COUNT
        && proposal.violationCount() <= MAX_VIOLATION_RATE * proposal.pairCount()
        && proposal.violationCount() <= MAX_REMAINING_SHARE * proposal.expectedViolationCount();
  }
}
