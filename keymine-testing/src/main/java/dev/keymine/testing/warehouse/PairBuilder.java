package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.GappedSequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Builds pairs of rows that differ in exactly a given column set and break no rule against any
 * other row. Both rows start as copies of a bulk row. Wherever a rule would tie them to bulk rows,
 * they take a gap value, and a claim on that value or tuple prevents conflicts with other pairs.
 */
final class PairBuilder {
  private static final int MAX_ATTEMPT_COUNT = 10_000;
  private static final int MAX_SAMPLE_COUNT = 20_000;

  /**
   * Each difference pattern of a hierarchy adds at most one member for this many existing members.
   */
  private static final int MEMBERS_PER_GAP_MEMBER = 128;

  /** The claimed result of a formula whose rule a pair breaks. No other pair may use that tuple. */
  private static final long EXCLUSIVE = Long.MAX_VALUE;

  record RowPair(long[] first, long[] second) {}

  private record Claim(int column, List<Long> values) {}

  private record HierarchyPattern(ColumnSet difference, long slot) {}

  private final Schema schema;
  private final long sampledRowCount;
  private final SplittableRandom random;

  /** For each column, the column and its descendants through {@link Definition.Child}. */
  private final int[][] subtrees;

  private final Map<Claim, Long> claims = new HashMap<>();
  private final Map<HierarchyPattern, RowPair> hierarchyPairs = new HashMap<>();

  // The state of the current attempt. The pending entries are committed only if it succeeds.
  private final Map<Claim, Long> pendingClaims = new HashMap<>();
  private final Map<HierarchyPattern, RowPair> pendingHierarchyPairs = new HashMap<>();
  private ColumnSet difference = ColumnSet.EMPTY;
  private long templateIndex;
  private long[] first = new long[0];
  private long[] second = new long[0];

  PairBuilder(Schema schema, long rowCount, long seed) {
    this.schema = schema;
    // Two rows can differ in the quarter only if the sampled rows span several months.
    this.sampledRowCount =
        Math.max(rowCount, 200 * schema.layout().getBlocksPerDay() * RowLayout.BLOCK_ROW_COUNT);
    this.random = new SplittableRandom(seed);
    this.subtrees = new int[schema.columns().length][];
    Arrays.setAll(subtrees, this::findSubtree);
  }

  /** Builds the rows that replace the bulk rows at {@code firstIndex} and {@code secondIndex}. */
  RowPair buildPair(ColumnSet requiredDifference, long firstIndex, long secondIndex) {
    difference = requiredDifference;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      pendingClaims.clear();
      pendingHierarchyPairs.clear();
      // The distance doubles with each attempt: near the first date, some calendar patterns do not
      // exist.
      long maxDistance = Math.min(sampledRowCount, 1L << Math.min(attempt, 62));
      templateIndex = attempt == 0 ? firstIndex : sampleRowIndex(firstIndex, maxDistance);
      first = new long[subtrees.length];
      schema.computeBulkRow(templateIndex, first);
      second = first.clone();
      if (assignColumns(firstIndex, secondIndex)) {
        claims.putAll(pendingClaims);
        hierarchyPairs.putAll(pendingHierarchyPairs);
        return new RowPair(first, second);
      }
    }
    throw new IllegalStateException(
        "No row pair with difference=%s in %d attempts"
            .formatted(Arrays.toString(difference.toArray()), MAX_ATTEMPT_COUNT));
  }

  private boolean assignColumns(long firstIndex, long secondIndex) {
    for (int column = 0; column < subtrees.length; column++) {
      boolean differs = difference.contains(column);
      switch (schema.getDefinition(column)) {
        case Definition.RowId _ -> {
          first[column] = firstIndex;
          second[column] = differs ? secondIndex : firstIndex;
        }
        case Definition.HeaderId header -> {
          first[column] = claimHeaderId(column, header, firstIndex);
          second[column] = differs ? claimHeaderId(column, header, secondIndex) : first[column];
        }
        case Definition.Independent _ -> resampleSubtree(column);
        case Definition.Measure measure -> assignMeasure(column, measure);
        case Definition.EntityId _ -> assignHierarchy(column);
        case Definition.Alias alias -> {
          first[column] = first[alias.parent()];
          second[column] = second[alias.parent()];
        }
        case Definition.Formula formula -> {
          if (!assignFormula(column, formula)) {
            return false;
          }
        }
        case Definition.SerialDigit digit -> {
          if (digit.digitIndex() == 0 && !assignSerial(column, digit.serial())) {
            return false;
          }
        }
        case Definition.Level _, Definition.Attribute _, Definition.Derived _ -> {
          // Assigned with the root of the subtree.
        }
      }
      if (!matchesDifference(column)) {
        return false;
      }
    }
    return true;
  }

  /** Gives the second row the values of another bulk row, until the subtree differs as required. */
  private void resampleSubtree(int root) {
    if (!difference.contains(root)) {
      return;
    }
    for (int sampleIndex = 0; sampleIndex < MAX_SAMPLE_COUNT; sampleIndex++) {
      // A small table may hold no non-NULL value of a sparse column, so late samples leave the
      // table.
      long sampledIndex =
          sampleIndex < 1000
              ? sampleRowIndex(templateIndex, sampledRowCount)
              : random.nextLong(sampledRowCount + 1000L * sampleIndex);
      RowLayout.Position position = schema.layout().locateRow(sampledIndex);
      boolean matches = true;
      for (int column : subtrees[root]) {
        second[column] = schema.getDefinition(column).computeValue(position, second);
        matches &= matchesDifference(column);
      }
      if (matches) {
        return;
      }
    }
  }

  /**
   * Takes gap values if a formula on this measure may need an override. That includes differing
   * parents with a differing result, because a factor of zero makes the computed results equal.
   */
  private void assignMeasure(int column, Definition.Measure measure) {
    resampleSubtree(column);
    for (Schema.Rule rule : schema.rules()) {
      if (!rule.isKey()
          && schema.getDefinition(rule.rhs()) instanceof Definition.Formula formula
          && formula.parents()[0] == column
          && (difference.intersects(rule.lhs()) || difference.contains(rule.rhs()))) {
        first[column] = measure.sequence().roundToGap(first[column]);
        second[column] = measure.sequence().roundToGap(second[column]);
      }
    }
  }

  /**
   * Gives the second row a new member at each differing node of a hierarchy. Pairs with the same
   * difference pattern share members, so that small dimensions stay small.
   */
  private void assignHierarchy(int root) {
    ColumnSet pattern = difference.retainAll(ColumnSet.of(subtrees[root]));
    if (pattern.size() == 0) {
      return;
    }
    if (!claimBrokenParents(root)) {
      long minimumCardinality =
          Arrays.stream(pattern.toArray()).mapToLong(this::getCardinality).min().orElseThrow();
      long slot = random.nextLong(Math.max(1, minimumCardinality / MEMBERS_PER_GAP_MEMBER));
      HierarchyPattern key = new HierarchyPattern(pattern, slot);
      RowPair sharedPair = hierarchyPairs.get(key);
      if (sharedPair != null) {
        for (int column : subtrees[root]) {
          first[column] = sharedPair.first()[column];
          second[column] = sharedPair.second()[column];
        }
        return;
      }
      pendingHierarchyPairs.put(key, new RowPair(first, second));
    }
    for (int column : pattern.toArray()) {
      if (schema.getDefinition(column) instanceof Definition.Attribute attribute) {
        while (second[column] == first[column]) {
          second[column] = attribute.distribution().applyAsLong(random.nextLong());
        }
      } else if (!(schema.getDefinition(column) instanceof Definition.Alias)) {
        second[column] = claimMember(column);
      }
    }
  }

  /**
   * If the pair breaks a rule of this hierarchy, gives both rows new members from the left side of
   * the rule down to {@code root}, so that no other row shares them, and returns true.
   */
  private boolean claimBrokenParents(int root) {
    for (int column : subtrees[root]) {
      if (schema.getDefinition(column) instanceof Definition.Child child
          && difference.contains(column)
          && !difference.contains(child.parent())) {
        Definition definition = child;
        while (definition instanceof Definition.Child descendant) {
          int parent = descendant.parent();
          first[parent] = claimMember(parent);
          second[parent] = first[parent];
          definition = schema.getDefinition(parent);
        }
        return true;
      }
    }
    return false;
  }

  private boolean assignFormula(int column, Definition.Formula formula) {
    Claim firstClaim = createClaim(column, formula.parents(), first);
    Claim secondClaim = createClaim(column, formula.parents(), second);
    first[column] = claims.getOrDefault(firstClaim, formula.function().applyAsLong(first));
    second[column] = claims.getOrDefault(secondClaim, formula.function().applyAsLong(second));
    if (first[column] == EXCLUSIVE || second[column] == EXCLUSIVE) {
      return false;
    }
    int measureColumn = formula.parents()[0];
    if (!matchesDifference(column)
        && !claims.containsKey(secondClaim)
        && schema.getDefinition(measureColumn) instanceof Definition.Measure measure
        && measure.sequence().isGap(second[measureColumn])) {
      second[column] = first[column] + (difference.contains(column) ? random.nextInt(1, 100) : 0);
    }
    boolean breaksRule = firstClaim.equals(secondClaim) && first[column] != second[column];
    pendingClaims.put(firstClaim, first[column]);
    pendingClaims.put(secondClaim, breaksRule ? EXCLUSIVE : second[column]);
    return true;
  }

  /** Searches for two unclaimed numbers that are gaps in the scopes of their rows. */
  private boolean assignSerial(int column, Definition.Serial serial) {
    long firstRotation = serial.computeRotation(first);
    long secondRotation = serial.computeRotation(second);
    int[] tupleColumns = Arrays.copyOf(serial.scope(), serial.scope().length + serial.digitCount());
    for (int digitIndex = 0; digitIndex < serial.digitCount(); digitIndex++) {
      tupleColumns[serial.scope().length + digitIndex] = column + digitIndex;
    }
    for (int sampleIndex = 0; sampleIndex < 200; sampleIndex++) {
      long gapValue = serial.sequence().roundToGap(random.nextLong(serial.modulus()));
      long firstNumber = (gapValue + firstRotation) % serial.modulus();
      long otherNumber = random.nextLong(serial.modulus());
      long secondNumber = 0;
      boolean matches = true;
      for (int digitIndex = 0; digitIndex < serial.digitCount(); digitIndex++) {
        int digitColumn = column + digitIndex;
        first[digitColumn] = serial.extractDigit(firstNumber, digitIndex);
        second[digitColumn] =
            serial.extractDigit(
                difference.contains(digitColumn) ? otherNumber : firstNumber, digitIndex);
        secondNumber = secondNumber * serial.radix() + second[digitColumn];
        matches &= matchesDifference(digitColumn);
      }
      if (!matches
          || !serial
              .sequence()
              .isGap(Math.floorMod(secondNumber - secondRotation, serial.modulus()))) {
        continue;
      }
      Claim firstClaim = createClaim(column, tupleColumns, first);
      Claim secondClaim = createClaim(column, tupleColumns, second);
      if (!claims.containsKey(firstClaim) && !claims.containsKey(secondClaim)) {
        pendingClaims.put(firstClaim, EXCLUSIVE);
        pendingClaims.put(secondClaim, EXCLUSIVE);
        return true;
      }
    }
    return false;
  }

  private long claimHeaderId(int column, Definition.HeaderId header, long rowIndex) {
    return claimGap(column, header.sequence(), schema.layout().locateRow(rowIndex).headerIndex());
  }

  private long claimMember(int column) {
    GappedSequence sequence =
        schema.getDefinition(column) instanceof Definition.Level level
            ? level.sequence()
            : ((Definition.EntityId) schema.getDefinition(column)).sequence();
    return claimGap(column, sequence, random.nextLong(getCardinality(column)));
  }

  /** Claims an unused gap value near bulk value number {@code ordinal}. */
  private long claimGap(int column, GappedSequence sequence, long ordinal) {
    long group = ordinal / (sequence.groupSize() - 1);
    for (long radius = 0; ; radius += 1 + radius / 8) {
      long value = sequence.getGapValue(Math.abs(group + random.nextLong(-radius, radius + 1)));
      Claim claim = new Claim(column, List.of(value));
      if (!claims.containsKey(claim) && pendingClaims.putIfAbsent(claim, EXCLUSIVE) == null) {
        return value;
      }
    }
  }

  /**
   * Returns the member count of a hierarchy node, and the maximum for a leaf, which needs no gaps.
   */
  private long getCardinality(int column) {
    return switch (schema.getDefinition(column)) {
      case Definition.EntityId entity -> entity.cardinality();
      case Definition.Level level -> level.cardinality();
      default -> Long.MAX_VALUE;
    };
  }

  /**
   * Returns a row index at a log-uniform distance of at most {@code maxDistance} from {@code
   * center}.
   */
  private long sampleRowIndex(long center, long maxDistance) {
    long distance = (long) StrictMath.pow((double) maxDistance, random.nextDouble());
    return Math.floorMod(center + (random.nextBoolean() ? distance : -distance), sampledRowCount);
  }

  private boolean matchesDifference(int column) {
    return (first[column] != second[column]) == difference.contains(column);
  }

  private int[] findSubtree(int root) {
    ColumnSet subtree = ColumnSet.of(root);
    for (int column = root + 1; column < schema.columns().length; column++) {
      if (schema.getDefinition(column) instanceof Definition.Child child
          && subtree.contains(child.parent())) {
        subtree = subtree.addColumn(column);
      }
    }
    return subtree.toArray();
  }

  private static Claim createClaim(int column, int[] tupleColumns, long[] row) {
    List<Long> values = new ArrayList<>(tupleColumns.length);
    for (int tupleColumn : tupleColumns) {
      values.add(row[tupleColumn]);
    }
    return new Claim(column, values);
  }
}
