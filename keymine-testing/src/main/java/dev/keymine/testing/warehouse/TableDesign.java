package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.CsvBuffer;
import dev.keymine.testing.warehouse.values.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A schema and the difference sets of its planted pairs, which alone determine the expected result.
 * Any other two rows satisfy all rules, so their difference set contains one of the Armstrong sets
 * for each column in which they differ.
 */
final class TableDesign {
  static final int MIN_COLUMN_COUNT = 20;
  static final int MAX_COLUMN_COUNT = 120;
  static final int MAX_NIGHT = 60;
  static final int NEAR_MISS_COUNT = 4;
  private static final int MAX_PAIR_COUNT = 20_000;
  private static final int MAX_DRAW_COUNT = 100_000;

  /**
   * Row width is measured at this row count, so that the accepted draw is the same at every size.
   */
  private static final long REFERENCE_ROW_COUNT = 10_000_000;

  private final Schema schema;
  private final List<Violation> violations;

  private TableDesign(long seed, int columnCount, long rowCount) {
    schema = new SchemaBuilder(seed, columnCount, rowCount).buildSchema();
    violations =
        schema.columns().length == columnCount
            ? Violation.drawViolations(
                schema, countViolations(MAX_NIGHT), new Random(Hashing.mixBits(seed)))
            : List.of();
  }

  private TableDesign(Schema schema, List<Violation> violations) {
    this.schema = schema;
    this.violations = violations;
  }

  /**
   * Draws schemas from {@code schemaSeed} until one meets the limits on keys, pairs and row width.
   */
  static TableDesign drawDesign(long schemaSeed, int columnCount, long rowCount) {
    for (int drawIndex = 0; drawIndex < MAX_DRAW_COUNT; drawIndex++) {
      long seed = Hashing.hashValue(schemaSeed, drawIndex);
      TableDesign design = new TableDesign(seed, columnCount, REFERENCE_ROW_COUNT);
      if (design.schema.columns().length == columnCount
          && design.hasAcceptableKeys()
          && design.hasAcceptableWidth()
          && design.findArmstrongDifferences().size() <= MAX_PAIR_COUNT) {
        return new TableDesign(seed, columnCount, rowCount);
      }
    }
    throw new IllegalStateException(
        "No acceptable schema for schemaSeed=%d, columnCount=%d in %d draws"
            .formatted(schemaSeed, columnCount, MAX_DRAW_COUNT));
  }

  /** Returns a design of the same rows, with the fields in a random order. */
  TableDesign shuffleColumns(long seed) {
    int[] outputOrder = new int[schema.columns().length];
    Arrays.setAll(
        outputOrder,
        index -> (int) Hashing.permuteIndex(Hashing.mixBits(seed), index, outputOrder.length));
    return new TableDesign(
        new Schema(
            schema.columns(), outputOrder, schema.rules(), schema.headerColumns(), schema.layout()),
        violations);
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns the near-misses, then one violation for each odd night up to {@code night}. */
  List<Violation> getViolations(int night) {
    return violations.subList(0, countViolations(night));
  }

  /**
   * Returns the complement of each maximal set that is not a key or does not determine some column.
   */
  Set<ColumnSet> findArmstrongDifferences() {
    Set<ColumnSet> differences =
        new LinkedHashSet<>(
            DifferenceSets.findMinimalDifferences(schema.rules(), ColumnSet.ROW_IDENTITY));
    for (int column = 0; column < schema.columns().length; column++) {
      differences.addAll(DifferenceSets.findMinimalDifferences(schema.rules(), column));
    }
    return differences;
  }

  String formatExpectedListing(int night) {
    List<String> lines = new ArrayList<>();
    for (ColumnSet key : findDeterminants(ColumnSet.ROW_IDENTITY, night)) {
      lines.add("UCC " + formatFieldIndexes(key));
    }
    for (int fieldIndex = 0; fieldIndex < schema.outputOrder().length; fieldIndex++) {
      for (ColumnSet lhs : findDeterminants(schema.outputOrder()[fieldIndex], night)) {
        lines.add("FD " + formatFieldIndexes(lhs) + "->" + fieldIndex);
      }
    }
    return lines.stream().sorted().map(line -> line + "\n").collect(Collectors.joining());
  }

  private static int countViolations(int night) {
    return NEAR_MISS_COUNT + (night + 1) / 2;
  }

  private List<ColumnSet> findDeterminants(int target, int night) {
    List<ColumnSet> differences =
        new ArrayList<>(DifferenceSets.findMinimalDifferences(schema.rules(), target));
    getViolations(night).forEach(violation -> differences.add(violation.difference()));
    return DifferenceSets.findMinimalDeterminants(differences, target);
  }

  private String formatFieldIndexes(ColumnSet columns) {
    return IntStream.range(0, schema.outputOrder().length)
        .filter(fieldIndex -> columns.contains(schema.outputOrder()[fieldIndex]))
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","));
  }

  private boolean hasAcceptableKeys() {
    int[] keySizes =
        findDeterminants(ColumnSet.ROW_IDENTITY, 0).stream().mapToInt(ColumnSet::size).toArray();
    return keySizes.length >= 5
        && keySizes.length <= 15
        && 2 * Arrays.stream(keySizes).filter(size -> size > 1).count() > keySizes.length
        && Arrays.stream(keySizes).filter(size -> size >= 4).count() >= 2;
  }

  /**
   * Accepts 7.2 to 9.3 bytes a column, which leaves a margin to 400 and 600 bytes at 60 columns.
   */
  private boolean hasAcceptableWidth() {
    int sampleSize = 500;
    CsvBuffer buffer = new CsvBuffer();
    BulkRows rows = new BulkRows(schema);
    RowEncoder encoder = new RowEncoder(schema, buffer);
    for (int sampleIndex = 0; sampleIndex < sampleSize; sampleIndex++) {
      encoder.appendRow(
          rows.computeRow(Hashing.toRange(Hashing.hashValue(0, sampleIndex), REFERENCE_ROW_COUNT)));
    }
    double bytesPerColumn = (double) buffer.getLength() / sampleSize / schema.columns().length;
    return bytesPerColumn >= 7.2 && bytesPerColumn <= 9.3;
  }
}
