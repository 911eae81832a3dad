package dev.keymine.report.rank;

import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.BlockSource;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.TopK;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides which dependencies of a result are real. All columns are indexes of classes. */
final class DependencyJudge {
  /** The estimates know pairs of columns, and overrate nearly every dependency of a larger LHS. */
  private static final int MAX_REAL_LEVEL = 3;

  private static final int MAX_COMPARED_COUNT = 4096;

  /** Only this many of the best real keys bound the violations that chance predicts. */
  private static final int MAX_BOUNDING_KEY_COUNT = 12;

  /** An identifier with this share of another column's distinct values denotes the same entity. */
  private static final double MIN_SAME_ENTITY_RATIO = 0.9;

  private static final Comparator<Judged> ORDER =
      Comparator.<Judged>comparingInt(item -> item.lhs.length)
          .thenComparingDouble(item -> -item.expectedCount)
          .thenComparing(Judged::lhs, Arrays::compare)
          .thenComparingInt(Judged::rhs);

  final ChanceModel model;

  /** Best first; empty without statistics. */
  final List<int[]> realKeys;

  private final ResultReader reader;
  private final Siblings siblings;

  /** By class, of the column that stands for it. */
  private final List<Identifiers.Role> roles;

  /** A dependency, and the violations that chance predicts for it. */
  record Judged(int[] lhs, int rhs, double expectedCount) {}

  DependencyJudge(ResultReader reader) {
    this.reader = reader;
    model = new ChanceModel(reader.getHeader().rowCount(), reader.getHeader().classStatistics());
    realKeys = model.hasStatistics() ? new KeyRanker(reader).findRealKeys() : List.of();
    roles =
        new ClassMembers(reader.getHeader())
            .classes.stream()
                .map(members ->
                    members.length == 0
                        ? Identifiers.Role.OTHER
                        : Identifiers.classifyColumn(reader.getHeader().columns().get(members[0])))
                .toList();
    siblings = new Siblings(model);
    listItems(MAX_COMPARED_COUNT, _ -> true).forEach(item -> siblings.addItem(item.lhs, item.rhs));
  }

  /** Returns the best real dependencies whose LHS is no key, smallest LHS first. */
  List<Judged> listRealItems(int limit) {
    return listItems(limit, item -> isReal(item.lhs, item.rhs));
  }

  boolean isReal(int[] lhs, int rhs) {
    return !model.hasStatistics()
        || (lhs.length <= MAX_REAL_LEVEL
            && !model.isAccidental(lhs, rhs, estimateViolations(lhs, rhs))
            && !siblings.explainsItem(lhs, rhs));
  }

  /** Two rows that violate a dependency also differ on every real key. */
  double estimateViolations(int[] lhs, int rhs) {
    double count = model.estimateViolations(lhs, rhs);
    int entity = lhs.length == 1 && model.hasStatistics() ? model.findEntity(lhs, rhs) : -1;
    if (entity >= 0 && isIdentifierOf(lhs[0], entity)) {
      return Math.max(count, estimateViolations(new int[] {entity}, rhs));
    }
    for (int i = 0; i < Math.min(realKeys.size(), MAX_BOUNDING_KEY_COUNT) && lhs.length > 1; i++) {
      count = Math.min(count, model.estimateCollisionsBeyond(lhs, realKeys.get(i)));
    }
    return count;
  }

  /**
   * A name with a few typos determines its id, and then seems to be the entity whose few repeated
   * ids are all the evidence for what the id determines. The id has the evidence of that name.
   */
  private boolean isIdentifierOf(int column, int entity) {
    List<ClassStatistics> classes = reader.getHeader().classStatistics();
    return roles.get(column).compareTo(Identifiers.Role.CODE) <= 0
        && roles.get(column).compareTo(roles.get(entity)) < 0
        && classes.get(column).distinctCount()
            >= MIN_SAME_ENTITY_RATIO * classes.get(entity).distinctCount();
  }

  /**
   * Returns the best dependencies that {@code filter} accepts, and chance alone does not explain.
   */
  private List<Judged> listItems(int limit, Predicate<Judged> filter) {
    BlockSource blocks = reader.selectItems(ItemFilter.limitLevel(null, MAX_REAL_LEVEL)).blocks();
    TopK<Judged> top = new TopK<>(limit, ORDER);
    IntStream.range(0, blocks.getBlockCount())
        .parallel()
        .forEach(blockIndex -> {
          TopK<Judged> blockTop = judgeBlock(blocks.readBlock(blockIndex), limit, filter);
          synchronized (top) {
            top.offerAll(blockTop);
          }
        });
    return top.toSortedList();
  }

  private TopK<Judged> judgeBlock(ItemBlock block, int limit, Predicate<Judged> filter) {
    TopK<Judged> top = new TopK<>(limit, ORDER);
    for (int i = 0; i < block.size(); i++) {
      if (!Blocks.isKey(block, i) && Blocks.countBits(block.lhs(), i) <= MAX_REAL_LEVEL) {
        int[] lhs = Blocks.listBits(block.lhs(), i);
        for (int rhs : Blocks.listBits(block.rhs(), i)) {
          Judged item = new Judged(lhs, rhs, estimateViolations(lhs, rhs));
          if (!model.isAccidental(item.expectedCount, lhs.length) && filter.test(item)) {
            top.offer(item);
          }
        }
      }
    }
    return top;
  }
}
