package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Distributions;
import dev.keymine.testing.warehouse.values.Formats;
import dev.keymine.testing.warehouse.values.Hashing;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * Draws one fact table schema. {@code rowCount} scales cardinalities and periods, and never changes
 * the sequence of random draws, so the columns and rules are the same at every row count.
 */
final class SchemaBuilder {
  private final Random random;
  private final int columnCount;
  private final RowLayout layout;
  private final long firstEpochDay;
  private final String headerName;
  private final char timestampSeparator;
  private final Formats.Format flagFormat;
  private final SchemaDraft draft;
  private final EntityColumns entities;
  private final AmountColumns amounts;
  private final List<Integer> scopeCandidates = new ArrayList<>();
  private int headerId;
  private int timestamp;
  private int date;
  private int batchId = -1;
  private long blocksPerBatch;
  private int statusFormulaCount;

  SchemaBuilder(long seed, int columnCount, long rowCount) {
    this.random = new Random(seed);
    draft = new SchemaDraft(random);
    this.columnCount = columnCount;
    long blocksPerDay =
        Math.max(1, rowCount / RowLayout.BLOCK_ROW_COUNT / random.nextInt(200, 1500));
    layout = new RowLayout(random.nextLong(), random.nextInt(8, 25), blocksPerDay);
    firstEpochDay = LocalDate.of(2018, 1, 1).toEpochDay() + random.nextInt(1500);
    headerName = draft.chooseElement("order", "invoice", "shipment", "claim", "booking", "receipt");
    timestampSeparator = draft.chooseElement(' ', 'T');
    flagFormat = Formats.createLabels(draft.chooseElement("N,Y", "0,1", "false,true").split(","));
    entities = new EntityColumns(random, draft, columnCount, rowCount, firstEpochDay, flagFormat);
    amounts = new AmountColumns(random, draft);
  }

  /**
   * Returns a schema with at least {@code columnCount} columns: more if the required ones exceed
   * it.
   */
  Schema buildSchema() {
    addHeader();
    for (int remaining = draft.chooseElement(0, 1, 1, 2, 2, 3); remaining > 0; remaining--) {
      addUniqueId();
    }
    entities.addEntities();
    scopeCandidates.addAll(entities.getScopeCandidates());
    scopeCandidates.add(addCategory(true, 3));
    addFlag();
    addSparseColumn();
    addFreeText();
    addConstant();
    amounts.addPricing();
    if (columnCount >= 30 && random.nextInt(3) > 0) {
      addBatch();
    }
    for (int remaining = random.nextInt(1, columnCount < 30 ? 3 : 5); remaining > 0; remaining--) {
      addSerial();
    }
    if (columnCount >= 30) {
      addCalendar();
      amounts.addComputedAmount();
    }
    while (draft.getColumnCount() < columnCount) {
      addOptionalColumns(columnCount - draft.getColumnCount());
    }
    return draft.createSchema(layout);
  }

  private void addOptionalColumns(int availableCount) {
    int percentile = random.nextInt(100);
    if (percentile < 34) {
      entities.addAttribute(amounts);
    } else if (percentile < 46) {
      entities.addAlias();
    } else if (percentile < 54) {
      addFlag();
    } else if (percentile < 59) {
      addCategory(random.nextBoolean(), 3);
    } else if (percentile < 63 && availableCount >= 2) {
      addGroupedCategory();
    } else if (percentile < 73) {
      addSparseColumn();
    } else if (percentile < 79) {
      amounts.addMeasure(
          draft.chooseElement("weight", "volume", "distance", "cost"), Formats.createFixedPoint(3));
    } else if (percentile < 86 && availableCount >= 2) {
      amounts.addComputedAmount();
    } else if (percentile < 88 && availableCount >= 2) {
      addDueTimestamp();
    } else if (percentile < 91 && availableCount >= 4 && statusFormulaCount < 2) {
      addComputedStatus();
    } else if (percentile < 98) {
      addEventTime();
    } else {
      addFreeText();
    }
  }

  private void addHeader() {
    headerId =
        draft.addColumn(
            headerName + "_id",
            new Definition.HeaderId(draft.createIdSequence()),
            draft.drawSurrogateFormat(headerName),
            random.nextDouble(0.2));
    int lineNumber =
        draft.addColumn(
            "line_number",
            new Definition.Independent(RowLayout.Position::lineIndex),
            Formats.createInteger(1),
            draft.getGroupRank(headerId));
    draft.declareKey(ColumnSet.of(headerId, lineNumber));

    long headersPerDay = layout.getBlocksPerDay() * layout.getHeadersPerBlock();
    long salt = random.nextLong();
    timestamp =
        draft.addIndependent(
            headerName + "_timestamp",
            true,
            position -> {
              long headerIndex = position.headerIndex();
              long second = 6 * 3600 + headerIndex % headersPerDay * 16 * 3600 / headersPerDay;
              long jitter = Hashing.toRange(Hashing.hashValue(salt, headerIndex), 900);
              return (firstEpochDay + headerIndex / headersPerDay) * Formats.SECONDS_PER_DAY
                  + second
                  + jitter;
            },
            Formats.createTimestamp(timestampSeparator));
    date =
        draft.addDerived(
            headerName + "_date",
            timestamp,
            value -> value / Formats.SECONDS_PER_DAY,
            Formats.createDate());
  }

  private void addCalendar() {
    if (random.nextBoolean()) {
      int weekday =
          draft.addDerived(
              "day_of_week",
              date,
              value -> (value + 3) % 7,
              Formats.createLabels("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"));
      if (random.nextBoolean()) {
        draft.addDerived("is_weekend", weekday, value -> value / 5, flagFormat);
      }
    }
    if (random.nextInt(3) > 0) {
      int month =
          draft.addDerived(
              "fiscal_month",
              date,
              value -> {
                LocalDate day = LocalDate.ofEpochDay(value);
                return day.getYear() * 12L + day.getMonthValue() - 1;
              },
              Formats.createPeriod(12, "-", 2));
      if (random.nextBoolean()) {
        draft.addDerived(
            "fiscal_quarter", month, value -> value / 3, Formats.createPeriod(4, "-Q", 1));
      }
    }
  }

  private void addUniqueId() {
    int formatIndex = random.nextInt(5);
    String name =
        List.of("line_id", "record_id", "tracking_code", "event_uuid", "row_hash").get(formatIndex);
    Formats.Format format =
        switch (formatIndex) {
          case 0, 1 -> Formats.createInteger(random.nextInt(1, 100_000_000));
          case 2 -> Formats.createPrefixed("TRK", 12);
          case 3 -> Formats.createUuid(random.nextLong());
          default -> Formats.createHex(random.nextLong(), draft.chooseElement(0, 16));
        };
    double groupRank = formatIndex < 2 ? random.nextDouble(0.05) : random.nextDouble();
    draft.declareKey(
        ColumnSet.of(draft.addColumn(name, new Definition.RowId(), format, groupRank)));
  }

  private void addBatch() {
    long batchBlockCount =
        Math.max(1, (long) (layout.getBlocksPerDay() * random.nextDouble(0.1, 1.7)));
    blocksPerBatch = batchBlockCount;
    batchId =
        draft.addIndependent(
            "load_batch_id",
            true,
            position -> position.rowIndex() / RowLayout.BLOCK_ROW_COUNT / batchBlockCount,
            draft.drawSurrogateFormat("batch"));
  }

  /** Adds a number that completes a composite key of the rows, or of the headers. */
  private void addSerial() {
    boolean perHeader = random.nextInt(5) < 2;
    boolean perBatch = batchId >= 0 && random.nextBoolean();
    List<Integer> candidates = new ArrayList<>(scopeCandidates);
    candidates.removeIf(column -> perHeader && !draft.isHeaderColumn(column));
    Collections.shuffle(candidates, random);
    List<Integer> scope =
        new ArrayList<>(candidates.subList(0, Math.min(candidates.size(), random.nextInt(1, 4))));
    scope.add(perBatch ? batchId : date);

    long period =
        (perBatch ? blocksPerBatch : layout.getBlocksPerDay())
            * (perHeader ? layout.getHeadersPerBlock() : RowLayout.BLOCK_ROW_COUNT);
    // The modulus is a multiple of both the radix and the group size, and exceeds every gapped
    // ordinal.
    int radix = SchemaDraft.ID_GROUP_SIZE * random.nextInt(2, 9);
    long groupCount = Math.max(128, Math.ceilDiv(period, SchemaDraft.ID_GROUP_SIZE - 1));
    Definition.Serial serial =
        new Definition.Serial(
            scope.stream().mapToInt(Integer::intValue).toArray(),
            position -> (perHeader ? position.headerIndex() : position.rowIndex()) % period,
            draft.createIdSequence(),
            Math.ceilDiv(groupCount * SchemaDraft.ID_GROUP_SIZE, radix) * radix,
            radix,
            draft.chooseElement(1, 1, 2));
    String name =
        perHeader
            ? draft.chooseElement("ticket", "voucher", "manifest")
            : draft.chooseElement("posting", "pick", "scan", "journal");
    double groupRank = random.nextDouble();
    ColumnSet lhs = ColumnSet.of(serial.scope());
    for (int digitIndex = 0; digitIndex < serial.digitCount(); digitIndex++) {
      int column =
          draft.addColumn(
              name + (digitIndex == 0 ? "_number" : "_position"),
              new Definition.SerialDigit(serial, digitIndex),
              Formats.createInteger(1),
              groupRank);
      lhs = lhs.addColumn(column);
      if (perHeader) {
        draft.declareHeaderColumn(column);
      }
    }
    draft.addRule(new Schema.Rule(lhs, perHeader ? headerId : ColumnSet.ROW_IDENTITY, true));
  }

  private int addCategory(boolean perHeader, int minimumLabelCount) {
    int labelCount = minimumLabelCount + random.nextInt(9);
    String name =
        perHeader
            ? draft.chooseElement("channel", "payment_method", "source_system", "priority")
            : draft.chooseElement("line_status", "unit", "packaging", "fulfillment_type");
    return draft.addIndependent(
        name,
        perHeader,
        draft.createSampler(
            perHeader, Distributions.createZipf(labelCount, random.nextDouble(0.6, 1.6))),
        Formats.createRandomLabels(random.nextLong(), labelCount));
  }

  private void addGroupedCategory() {
    int groupCount = random.nextInt(2, 5);
    int category = addCategory(random.nextBoolean(), 2 * groupCount);
    draft.addDerived(
        draft.getNamePrefix(category) + "group",
        category,
        value -> value % groupCount,
        Formats.createRandomLabels(random.nextLong(), groupCount));
  }

  /**
   * With four or more labels, each parent can change both with and without a change of the result.
   */
  private void addComputedStatus() {
    statusFormulaCount++;
    int[] parents = new int[random.nextInt(2, 4)];
    Arrays.setAll(parents, ignored -> addCategory(random.nextBoolean(), 4));
    int labelCount = random.nextInt(2, 5);
    draft.addFormula(
        "handling_code",
        parents,
        values -> {
          long sum = 0;
          for (int parent : parents) {
            sum += values[parent];
          }
          return sum / 2 % labelCount;
        },
        Formats.createRandomLabels(random.nextLong(), labelCount));
  }

  private void addFlag() {
    boolean perHeader = random.nextBoolean();
    draft.addIndependent(
        draft.chooseElement("is_gift", "is_returned", "is_taxable", "is_expedited", "is_audited"),
        perHeader,
        draft.createSampler(perHeader, draft.createFlagDistribution()),
        flagFormat);
  }

  private void addSparseColumn() {
    int kindIndex = random.nextInt(4);
    String name =
        List.of("return_reason", "coupon_code", "refund_amount", "audit_note").get(kindIndex);
    Formats.Format format =
        switch (kindIndex) {
          case 0 -> Formats.createRandomLabels(random.nextLong(), 12);
          case 1 -> Formats.createHex(random.nextLong(), 0);
          case 2 -> Formats.createFixedPoint(2);
          default -> Formats.createText(random.nextLong(), 3, 6);
        };
    long cardinality = List.of(12L, 5000L, 50_000L, 1L << 36).get(kindIndex);
    LongUnaryOperator distribution =
        Distributions.mixValue(
            Definition.NULL,
            draft.chooseElement(0.8, 0.9, 0.95, 0.99, 0.998),
            Distributions.createZipf(cardinality, 0.6));
    boolean perHeader = random.nextInt(3) == 0;
    draft.addIndependent(name, perHeader, draft.createSampler(perHeader, distribution), format);
  }

  private void addFreeText() {
    boolean perHeader = random.nextInt(3) == 0;
    LongUnaryOperator distribution =
        Distributions.mixValue(
            Definition.NULL,
            random.nextDouble(0.4),
            Distributions.createZipf(1L << 36, random.nextDouble(0.5, 1.0)));
    draft.addIndependent(
        draft.chooseElement("comment", "instructions", "memo"),
        perHeader,
        draft.createSampler(perHeader, distribution),
        Formats.createText(random.nextLong(), 3, random.nextInt(2, 14)));
  }

  private void addConstant() {
    String[] nameAndValue =
        draft.chooseElement("currency=EUR", "tenant=main", "schema_version=3").split("=", -1);
    int column =
        draft.addIndependent(
            nameAndValue[0], false, position -> 0, Formats.createLabels(nameAndValue[1]));
    draft.addRule(new Schema.Rule(ColumnSet.EMPTY, column, false));
  }

  /** Adds a date or timestamp that follows the row order with a random delay. */
  private void addEventTime() {
    int kindIndex = random.nextInt(3);
    long unitMillis = List.of(1L, 1000L, 1000L * Formats.SECONDS_PER_DAY).get(kindIndex);
    Formats.Format format =
        switch (kindIndex) {
          case 0 -> Formats.createMillisecondTimestamp(timestampSeparator);
          case 1 -> Formats.createTimestamp(timestampSeparator);
          default -> Formats.createDate();
        };
    boolean perHeader = random.nextBoolean();
    long millisPerDay = 1000L * Formats.SECONDS_PER_DAY;
    ToLongFunction<RowLayout.Position> delayMillis =
        draft.createSampler(
            perHeader,
            Distributions.mixValue(
                Definition.NULL,
                draft.chooseElement(0.0, 0.0, 0.05, 0.2),
                Distributions.createRightSkewed(random.nextInt(5, 40) * millisPerDay)));
    double millisPerHeader =
        (double) millisPerDay / (layout.getBlocksPerDay() * layout.getHeadersPerBlock());
    long startMillis = (firstEpochDay + 1) * millisPerDay;
    String name =
        draft.chooseElement("shipped", "paid", "updated", "delivered")
            + (kindIndex < 2 ? "_at" : "_on");
    draft.addIndependent(
        name,
        perHeader,
        position -> {
          long delay = delayMillis.applyAsLong(position);
          return delay == Definition.NULL
              ? delay
              : (startMillis + (long) (position.headerIndex() * millisPerHeader) + delay)
                  / unitMillis;
        },
        format);
  }

  private void addDueTimestamp() {
    int start = timestamp;
    int leadTime = amounts.addMeasure("lead_time_minutes", Formats.createInteger(0));
    draft.addFormula(
        "due_at",
        new int[] {leadTime, start},
        values -> values[start] + 60 * values[leadTime],
        Formats.createTimestamp(timestampSeparator));
  }
}
