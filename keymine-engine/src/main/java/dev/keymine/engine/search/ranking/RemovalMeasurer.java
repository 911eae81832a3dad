package dev.keymine.engine.search.ranking;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.driver.DependencyRemovals;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Counts on all rows the violations of dependencies between two classes that nearly hold on the
 * sample. The sample only proposes them.
 */
final class RemovalMeasurer {
  private static final int MAX_COUNTED_COUNT = 12;

  /** A class with fewer sampled pairs would seem to determine many others. */
  private static final int MIN_COMPARED_COUNT = 50;

  /** Any class nearly determines one that is nearly constant. */
  private static final double MAX_RHS_AGREE_RATE = 0.9;

  private RemovalMeasurer() {}

  private record Proposal(int lhs, int rhs, double differenceShare) {}

  /**
   * Returns {@code classes} with their removal counts.
   *
   * @param holds whether the result has the dependency between two classes
   * @param reserveBudget reserves the cost of one count, given the distinct values of its LHS
   */
  static List<ClassStatistics> addRemovalCounts(
      ClusterSession session,
      SearchSpace space,
      List<ClassStatistics> classes,
      BiPredicate<Integer, Integer> holds,
      LongPredicate reserveBudget) {
    List<Proposal> counted = new ArrayList<>();
    for (Proposal proposal :
        listProposals(new ChanceModel(session.rowCount, classes), classes, holds)) {
      if (counted.size() < MAX_COUNTED_COUNT
          && reserveBudget.test(classes.get(proposal.lhs).distinctCount())) {
        counted.add(proposal);
      }
    }
    int[] columns = space.listFirstMembers();
    long[] rowCounts =
        DependencyRemovals.countRemovals(
            session,
            counted.stream()
                .map(each ->
                    new Candidate(
                        new int[] {columns[each.lhs - 1]}, new int[] {columns[each.rhs - 1]}))
                .toList());
    List<ClassStatistics> measured = new ArrayList<>(classes);
    for (int i = 0; i < rowCounts.length; i++) {
      Proposal proposal = counted.get(i);
      measured.set(
          proposal.lhs, measured.get(proposal.lhs).withRemovalCount(proposal.rhs, rowCounts[i]));
    }
    return List.copyOf(measured);
  }

  /** Returns for each class the coarsest one that nearly determines it, the closest first. */
  private static List<Proposal> listProposals(
      ChanceModel model, List<ClassStatistics> classes, BiPredicate<Integer, Integer> holds) {
    List<Proposal> proposals = new ArrayList<>();
    for (int index = 1; index < classes.size(); index++) {
      int rhs = index;
      List<Integer> determinants =
          IntStream.range(1, classes.size())
              .filter(lhs ->
                  lhs != rhs
                      && classes.get(rhs).agreeRate() < MAX_RHS_AGREE_RATE
                      && classes.get(lhs).comparedPairCount() >= MIN_COMPARED_COUNT
                      && model.nearlyHoldsOnSample(lhs, rhs)
                      && !model.isAccidental(model.estimateViolations(new int[] {lhs}, rhs), 1))
              .boxed()
              .toList();
      // Names that a few customers share say nothing new about what their ids determine.
      determinants.stream()
          .min(Comparator.comparingLong(lhs -> classes.get(lhs).distinctCount()))
          .filter(lhs ->
              determinants.stream()
                  .noneMatch(
                      other -> model.nearlyHoldsOnSample(lhs, other) && holds.test(other, rhs)))
          .ifPresent(
              lhs -> proposals.add(new Proposal(lhs, rhs, model.getDifferenceShare(lhs, rhs))));
    }
    proposals.sort(Comparator.comparingDouble(Proposal::differenceShare));
    return proposals;
  }
}
