package dev.keymine.report.rank;

import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.BlockHeader;
import dev.keymine.report.model.BlockSource;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.Expansion;
import dev.keymine.report.query.TopK;
import dev.keymine.report.rank.Identifiers.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ranks the real keys before the accidental ones, and real keys with a measure after those without.
 * Then it ranks by size, the number of columns with NULLs, the collisions that chance predicts, the
 * columns' roles, and value width.
 */
public final class KeyRanker {
  /** This many keys that look real by themselves are compared with each other. */
  private static final int MAX_COMPARED_COUNT = 2048;

  private static final int MAX_BATCH_BLOCK_COUNT = 128;

  private static final Comparator<RankedKey> SIZE_ORDER =
      Comparator.<RankedKey>comparingInt(key -> key.columns().length)
          .thenComparingInt(RankedKey::nullableCount)
          .thenComparingDouble(key -> -key.collisionCount())
          .thenComparing(RankedKey::weakestRole)
          .thenComparingDouble(RankedKey::averageBytes)
          .thenComparing(RankedKey::columns, Arrays::compare);

  private static final Comparator<RankedKey> ORDER =
      Comparator.comparing(RankedKey::accidental)
          .thenComparing(key -> !key.accidental() && key.weakestRole() == Role.MEASURE)
          .thenComparing(SIZE_ORDER);

  private final ChanceModel model;
  private final ResultReader reader;
  private final List<ColumnStatistics> columns;
  private final List<Role> roles;
  private final ClassMembers members;

  public KeyRanker(ResultReader reader) {
    this.reader = reader;
    model = new ChanceModel(reader.getHeader().rowCount(), reader.getHeader().classStatistics());
    columns = reader.getHeader().columns();
    roles = columns.stream().map(Identifiers::classifyColumn).toList();
    members = new ClassMembers(reader.getHeader());
  }

  /** {@code collisionCount} is 0 for a single column, of which it cannot be predicted. */
  private record RankedKey(
      int[] classIndexes,
      int[] columns,
      int nullableCount,
      Role weakestRole,
      double averageBytes,
      double collisionCount,
      boolean accidental) {}

  /** Returns the best real key without NULLs whose columns {@code allowed} all accepts. */
  public static Optional<List<String>> findPrimaryKey(
      ResultReader reader, Predicate<ColumnStatistics> allowed) {
    return new KeyRanker(reader)
        .findBestRealKey(column -> column.nullCount() == 0 && allowed.test(column))
        .filter(key -> key.columns().length > 0)
        .map(key -> Names.getNames(reader.getColumnNames(), key.columns()));
  }

  /** Filters after the judgment, since a key with other columns can explain an allowed one. */
  private Optional<RankedKey> findBestRealKey(Predicate<ColumnStatistics> allowed) {
    List<int[]> allowedClasses =
        members.classes.stream()
            .map(columnClass ->
                Arrays.stream(members.selectIdentifying(columnClass))
                    .filter(column -> allowed.test(columns.get(column)))
                    .toArray())
            .toList();
    Predicate<int[]> hasVariant = key -> expandKey(key, allowedClasses).countItems() > 0;
    // Without statistics every key is real, and only the smallest candidate is returned.
    return judgeKeys(1, key -> model.hasStatistics() || hasVariant.test(key)).stream()
        .filter(key -> !key.accidental() && hasVariant.test(key.classIndexes()))
        .flatMap(key -> rankVariants(key, allowedClasses, 1).stream())
        .min(ORDER);
  }

  /**
   * Returns the best {@code count} keys. A composite key that differs from a better one only by an
   * equivalent column is included only if there are too few others.
   */
  public List<Summary.Key> findTopKeys(int count) {
    List<RankedKey> keys = new ArrayList<>();
    List<RankedKey> compositeVariants = new ArrayList<>();
    for (RankedKey key : judgeKeys(count, _ -> true).stream().limit(count).toList()) {
      List<RankedKey> variants =
          rankVariants(key, members.classes, compositeVariants.size() < count ? count : 1);
      keys.add(variants.getFirst());
      (key.columns().length == 1 ? keys : compositeVariants)
          .addAll(variants.subList(1, variants.size()));
    }
    return Stream.concat(keys.stream().sorted(ORDER), compositeVariants.stream())
        .limit(count)
        .sorted(ORDER)
        .map(this::describeKey)
        .toList();
  }

  /** Returns the columns of the best keys that chance does not explain. */
  public static List<List<String>> listRealKeys(ResultReader reader, int count) {
    return new KeyRanker(reader)
        .findTopKeys(count).stream()
            .filter(key -> !key.accidental())
            .map(Summary.Key::columns)
            .toList();
  }

  /** Returns the classes of all real keys, best first. The result must have statistics. */
  List<int[]> findRealKeys() {
    return judgeKeys(1, _ -> true).stream()
        .filter(key -> !key.accidental())
        .map(RankedKey::classIndexes)
        .toList();
  }

  /**
   * Returns the first variant of the {@code count} smallest merged keys and of all that may be
   * real, best first. That variant is real if any is.
   */
  private List<RankedKey> judgeKeys(int count, Predicate<int[]> isCandidate) {
    Selection selection = selectKeys(count, isCandidate);
    SortedSet<RankedKey> candidates = new TreeSet<>(SIZE_ORDER);
    candidates.addAll(selection.smallest.toSortedList());
    candidates.addAll(selection.unexplained.toSortedList());
    // Replacing an order's id by its total price gives a key that owes its evidence to the first.
    List<RankedKey> judged = new ArrayList<>();
    Siblings siblings = new Siblings(model);
    selection
        .unexplained
        .toSortedList()
        .forEach(key -> siblings.addItem(key.classIndexes(), ItemBlock.KEY_BIT));
    List<int[]> realKeys = new ArrayList<>();
    for (RankedKey key : candidates) {
      double collisionCount =
          siblings.explainsItem(key.classIndexes(), ItemBlock.KEY_BIT)
                  || containsNearKey(key.classIndexes())
              ? 0
              : key.collisionCount();
      for (int[] realKey : realKeys) {
        collisionCount =
            Math.min(collisionCount, model.estimateCollisionsBeyond(key.classIndexes(), realKey));
      }
      judged.add(rankKey(key.classIndexes(), key.columns(), collisionCount));
      if (model.hasStatistics() && !judged.getLast().accidental()) {
        realKeys.add(key.classIndexes());
      }
    }
    return judged.stream().sorted(ORDER).toList();
  }

  /** Any column in which a few duplicate rows differ completes the key that they break. */
  private boolean containsNearKey(int[] classIndexes) {
    double minDistinctCount =
        (1 - ClassStatistics.MAX_BROKEN_SHARE) * reader.getHeader().rowCount();
    return reader.getHeader().lhsStatistics().stream()
        .anyMatch(lhs ->
            lhs.exact()
                && lhs.distinctCount() >= minDistinctCount
                && Arrays.stream(lhs.classIndexes())
                    .allMatch(index -> Arrays.binarySearch(classIndexes, index) >= 0));
  }

  /** The smallest keys, and the smallest that chance alone does not explain. */
  private record Selection(TopK<RankedKey> smallest, TopK<RankedKey> unexplained) {
    Selection(int count) {
      this(new TopK<>(count, SIZE_ORDER), new TopK<>(MAX_COMPARED_COUNT, SIZE_ORDER));
    }
  }

  /** Reads the blocks in batches, and skips those that cannot change the selection. */
  private Selection selectKeys(int count, Predicate<int[]> isCandidate) {
    Selection selection = new Selection(count);
    BlockSource blocks =
        reader.selectItems(ItemFilter.limitLevel(ItemKind.KEY, Integer.MAX_VALUE)).blocks();
    // Small keys and small batches come first, since they set the limits for all later blocks.
    List<Integer> order =
        IntStream.range(0, blocks.getBlockCount())
            .boxed()
            .sorted(Comparator.comparingInt(i -> blocks.getHeaders().get(i).minLevel()))
            .toList();
    for (int start = 0, end; start < order.size(); start = end) {
      end = Math.min(start + Math.clamp(start, 1, MAX_BATCH_BLOCK_COUNT), order.size());
      List<Selection> parts =
          order.subList(start, end).stream()
              .parallel()
              .filter(i -> admitsBlock(selection, blocks.getHeaders().get(i)))
              .map(i -> rankBlock(blocks.readBlock(i), count, isCandidate, selection))
              .toList();
      for (Selection part : parts) {
        selection.smallest.offerAll(part.smallest);
        selection.unexplained.offerAll(part.unexplained);
      }
    }
    return selection;
  }

  private Selection rankBlock(
      ItemBlock block, int count, Predicate<int[]> isCandidate, Selection earlier) {
    Selection selection = new Selection(count);
    int maxSmallSize = getMaxSize(earlier.smallest);
    int maxSize = getMaxSize(earlier);
    long[] rhsWords = block.rhs()[0];
    for (int i = 0; i < rhsWords.length; i++) {
      if ((rhsWords[i] & 1L << ItemBlock.KEY_BIT) == 0) {
        continue;
      }
      int size = Blocks.countBits(block.lhs(), i);
      if (size <= maxSize) {
        int[] classIndexes = Blocks.listBits(block.lhs(), i);
        double collisionCount = size == 1 ? 0 : model.estimateCollisions(classIndexes);
        if ((size <= maxSmallSize || size == 1 || !model.isAccidental(collisionCount, size))
            && isCandidate.test(classIndexes)) {
          RankedKey key =
              rankKey(
                  classIndexes,
                  expandKey(classIndexes, members.classes).getLhsColumns(0),
                  collisionCount);
          selection.smallest.offer(key);
          if (model.hasStatistics() && !key.accidental()) {
            selection.unexplained.offer(key);
          }
          maxSmallSize = Math.min(maxSmallSize, getMaxSize(selection.smallest));
          maxSize = Math.min(maxSize, getMaxSize(selection));
        }
      }
    }
    return selection;
  }

  private boolean admitsBlock(Selection selection, BlockHeader block) {
    int size = block.minLevel();
    return size <= getMaxSize(selection.smallest)
        || (size <= getMaxSize(selection) && !hasOnlyAccidentalKeys(block));
  }

  /** Tests the key that the block's least selective columns would form. */
  private boolean hasOnlyAccidentalKeys(BlockHeader block) {
    if (block.minLevel() < 2) {
      return false;
    }
    List<ClassStatistics> statistics = reader.getHeader().classStatistics();
    int[] key =
        Arrays.stream(block.lhsUnion().toArray())
            .boxed()
            .sorted(Comparator.comparingDouble(index -> -statistics.get(index).agreeRate()))
            .limit(block.minLevel())
            .mapToInt(index -> index)
            .toArray();
    return model.isAccidental(model.estimateCollisions(key), key.length);
  }

  private int getMaxSize(Selection selection) {
    return Math.max(
        getMaxSize(selection.smallest),
        model.hasStatistics() ? getMaxSize(selection.unexplained) : 0);
  }

  /** Returns the size of the largest key that can still enter {@code top}. */
  private static int getMaxSize(TopK<RankedKey> top) {
    RankedKey threshold = top.getThreshold();
    return threshold == null ? Integer.MAX_VALUE : threshold.columns().length;
  }

  private static Expansion expandKey(int[] classIndexes, List<int[]> classes) {
    return new Expansion(
        Arrays.stream(classIndexes).mapToObj(classes::get).toList(), Expansion.createKeyRhs());
  }

  /** Returns up to {@code maxCompositeCount} variants of a composite key, and all of any other. */
  private List<RankedKey> rankVariants(RankedKey key, List<int[]> classes, int maxCompositeCount) {
    Expansion variants = expandKey(key.classIndexes(), classes);
    return LongStream.range(0, variants.countItems())
        .limit(key.columns().length == 1 ? Long.MAX_VALUE : maxCompositeCount)
        .mapToObj(index ->
            rankKey(key.classIndexes(), variants.getLhsColumns(index), key.collisionCount()))
        .toList();
  }

  private RankedKey rankKey(int[] classIndexes, int[] keyColumns, double collisionCount) {
    int nullableCount = 0;
    double averageBytes = 0;
    Role weakestRole = Role.ID;
    for (int column : keyColumns) {
      weakestRole = roles.get(column).compareTo(weakestRole) > 0 ? roles.get(column) : weakestRole;
      nullableCount += columns.get(column).nullCount() > 0 ? 1 : 0;
      averageBytes += columns.get(column).averageValueBytes();
    }
    boolean accidental =
        !Arrays.stream(keyColumns).allMatch(members::isIdentifying)
            || (keyColumns.length != 1 && model.isAccidental(collisionCount, keyColumns.length));
    return new RankedKey(
        classIndexes,
        keyColumns,
        nullableCount,
        weakestRole,
        averageBytes,
        collisionCount,
        accidental);
  }

  private Summary.Key describeKey(RankedKey key) {
    int[] nullable =
        Arrays.stream(key.columns()).filter(i -> columns.get(i).nullCount() > 0).toArray();
    return new Summary.Key(
        Names.getNames(reader.getColumnNames(), key.columns()),
        Names.getNames(reader.getColumnNames(), nullable),
        key.averageBytes(),
        model.hasStatistics() && key.columns().length > 1 && !key.accidental()
            ? Long.valueOf(Math.round(key.collisionCount()))
            : null,
        key.accidental());
  }
}
