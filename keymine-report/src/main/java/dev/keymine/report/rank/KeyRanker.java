package dev.keymine.report.rank;

import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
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
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

  /** The allowed columns of each class, the preferred one first. */
  private final List<int[]> classes;

  /** Considers only keys whose columns {@code allowed} all accepts. */
  public KeyRanker(ResultReader reader, IntPredicate allowed) {
    this.reader = reader;
    model = new ChanceModel(reader.getHeader().rowCount(), reader.getHeader().classStatistics());
    columns = reader.getHeader().columns();
    roles = columns.stream().map(Identifiers::classifyColumn).toList();
    classes =
        sortClasses(reader.getHeader()).stream()
            .map(columnClass -> Arrays.stream(columnClass).filter(allowed).toArray())
            .toList();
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

  /** Returns the classes with the best identifier of each first: by NULLs, role and width. */
  static List<int[]> sortClasses(ProfileResult header) {
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(
                column -> header.columns().get(column).nullCount() > 0)
            .thenComparing(column -> Identifiers.classifyColumn(header.columns().get(column)))
            .thenComparingDouble(column -> header.columns().get(column).averageValueBytes());
    return header.columnClasses().stream()
        .map(columnClass ->
            Arrays.stream(columnClass).boxed().sorted(preference).mapToInt(i -> i).toArray())
        .toList();
  }

  /** Returns the best real key without NULLs whose columns {@code allowed} all accepts. */
  public static Optional<List<String>> findPrimaryKey(
      ResultReader reader, Predicate<ColumnStatistics> allowed) {
    List<ColumnStatistics> columns = reader.getHeader().columns();
    return new KeyRanker(
            reader, i -> columns.get(i).nullCount() == 0 && allowed.test(columns.get(i)))
        .findTopKeys(1).stream()
            .filter(key -> !key.accidental())
            .map(Summary.Key::columns)
            .filter(key -> !key.isEmpty())
            .findFirst();
  }

  /**
   * Returns the best {@code count} keys. A composite key that differs from a better one only by an
   * equivalent column is included only if there are too few others.
   */
  public List<Summary.Key> findTopKeys(int count) {
    List<RankedKey> keys = new ArrayList<>();
    List<RankedKey> compositeVariants = new ArrayList<>();
    for (RankedKey key : findTopItems(count)) {
      keys.add(key);
      long variantCount = Math.min(count, expandKey(key.classIndexes()).countItems());
      List<RankedKey> target = key.columns().length == 1 ? keys : compositeVariants;
      for (long index = 1; index < variantCount && target.size() < 2 * count; index++) {
        target.add(rankKey(key.classIndexes(), index, key.collisionCount()));
      }
    }
    return Stream.concat(keys.stream().sorted(ORDER), compositeVariants.stream())
        .limit(count)
        .sorted(ORDER)
        .map(this::describeKey)
        .toList();
  }

  /** Returns the columns of the best keys that chance does not explain. */
  public static List<List<String>> listRealKeys(ResultReader reader, int count) {
    return new KeyRanker(reader, _ -> true)
        .findTopKeys(count).stream()
            .filter(key -> !key.accidental())
            .map(Summary.Key::columns)
            .toList();
  }

  /** Returns the classes of the best real keys. */
  List<int[]> findRealKeys(int count) {
    return findTopItems(count).stream()
        .filter(key -> !key.accidental())
        .map(RankedKey::classIndexes)
        .toList();
  }

  /** Returns the first variant of each of the best merged keys. */
  private List<RankedKey> findTopItems(int count) {
    Selection selection = selectKeys(count);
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
      judged.add(rankKey(key.classIndexes(), 0, collisionCount));
      if (model.hasStatistics() && !judged.getLast().accidental()) {
        realKeys.add(key.classIndexes());
      }
    }
    return judged.stream().sorted(ORDER).limit(count).toList();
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
  private Selection selectKeys(int count) {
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
              .map(i -> rankBlock(blocks.readBlock(i), count, selection))
              .toList();
      for (Selection part : parts) {
        selection.smallest.offerAll(part.smallest);
        selection.unexplained.offerAll(part.unexplained);
      }
    }
    return selection;
  }

  private Selection rankBlock(ItemBlock block, int count, Selection earlier) {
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
            && expandKey(classIndexes).countItems() > 0) {
          RankedKey key = rankKey(classIndexes, 0, collisionCount);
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

  private Expansion expandKey(int[] classIndexes) {
    return new Expansion(
        Arrays.stream(classIndexes).mapToObj(classes::get).toList(), Expansion.createKeyRhs());
  }

  private RankedKey rankKey(int[] classIndexes, long variantIndex, double collisionCount) {
    int[] keyColumns = expandKey(classIndexes).getLhsColumns(variantIndex);
    int nullableCount = 0;
    double averageBytes = 0;
    Role weakestRole = Role.ID;
    for (int column : keyColumns) {
      weakestRole = roles.get(column).compareTo(weakestRole) > 0 ? roles.get(column) : weakestRole;
      nullableCount += columns.get(column).nullCount() > 0 ? 1 : 0;
      averageBytes += columns.get(column).averageValueBytes();
    }
    boolean accidental =
        model.hasStatistics() && isAccidental(classIndexes, keyColumns, collisionCount);
    return new RankedKey(
        classIndexes,
        keyColumns,
        nullableCount,
        weakestRole,
        averageBytes,
        collisionCount,
        accidental);
  }

  private boolean isAccidental(int[] classIndexes, int[] keyColumns, double collisionCount) {
    ProfileResult header = reader.getHeader();
    if (keyColumns.length == 1) {
      ColumnStatistics column = columns.get(keyColumns[0]);
      return !Identifiers.isIdentifier(column, header.rowCount() - column.nullCount());
    }
    // The equivalence that lets another column stand for a class can itself be accidental.
    for (int classIndex : classIndexes) {
      int[] members = classes.get(classIndex);
      for (int i = 1; i < members.length; i++) {
        if (Arrays.binarySearch(keyColumns, members[i]) >= 0
            && !Identifiers.isAlternateIdentifier(
                columns.get(members[i]),
                header.classStatistics().get(classIndex).distinctCount())) {
          return true;
        }
      }
    }
    return model.isAccidental(collisionCount, keyColumns.length);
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
