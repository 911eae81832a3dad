package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Distributions;
import dev.keymine.testing.warehouse.values.Formats;
import dev.keymine.testing.warehouse.values.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** Draws the entities of a schema: their ids, hierarchy levels, attributes and aliases. */
final class EntityColumns {
  private static final double HEAVY_VALUE_SHARE = 0.3;

  /** An entity name followed by the names of its hierarchy levels. */
  private static final String[][] PARTY_NAMES = {
    {"customer", "postcode", "city", "region"},
    {"account", "branch", "district", "division"},
    {"member", "household", "county", "state"},
  };

  private static final String[][] ITEM_NAMES = {
    {"product", "subcategory", "category", "department"},
    {"part", "assembly", "family", "segment"},
    {"service", "package", "tariff", "portfolio"},
  };
  private static final String[][] OTHER_NAMES = {
    {"store", "city", "region", "country"},
    {"supplier", "group", "country", "continent"},
    {"employee", "team", "office", "division"},
    {"warehouse", "hub", "zone", "country"},
    {"campaign", "program", "brand", "market"},
    {"vehicle", "depot", "fleet", "operator"},
    {"contract", "agreement", "framework", "owner"},
  };

  private final Random random;
  private final SchemaDraft draft;
  private final int columnCount;
  private final long rowCount;
  private final long firstEpochDay;
  private final Formats.Format flagFormat;
  private final List<Integer> hierarchyNodes = new ArrayList<>();
  private final List<Integer> unaliasedIds = new ArrayList<>(List.of(SchemaDraft.HEADER_ID));
  private final List<Integer> scopeCandidates = new ArrayList<>();

  EntityColumns(
      Random random,
      SchemaDraft draft,
      int columnCount,
      long rowCount,
      long firstEpochDay,
      Formats.Format flagFormat) {
    this.random = random;
    this.draft = draft;
    this.columnCount = columnCount;
    this.rowCount = rowCount;
    this.firstEpochDay = firstEpochDay;
    this.flagFormat = flagFormat;
  }

  /** Returns the columns within which a serial number may count. */
  List<Integer> getScopeCandidates() {
    return scopeCandidates;
  }

  void addEntities() {
    int entityCount = random.nextInt(3, Math.clamp(columnCount / 10, 3, 6) + 1);
    int heavyEntityIndex = draft.chooseElement(0, random.nextInt(2, entityCount));
    List<String[]> otherNames = new ArrayList<>(List.of(OTHER_NAMES));
    Collections.shuffle(otherNames, random);
    for (int entityIndex = 0; entityIndex < entityCount; entityIndex++) {
      String[] names =
          switch (entityIndex) {
            case 0 -> draft.chooseElement(PARTY_NAMES);
            case 1 -> draft.chooseElement(ITEM_NAMES);
            default -> otherNames.get(entityIndex);
          };
      long cardinality =
          switch (entityIndex) {
            case 0 -> Math.max(1000, rowCount / random.nextInt(10, 80));
            case 1 -> Math.max(1000, raiseToPower(rowCount, 0.62, 0.78));
            default -> Math.max(60, raiseToPower(rowCount, 0.3, 0.65));
          };
      LongUnaryOperator ranks = Distributions.createZipf(cardinality, random.nextDouble(0.6, 1.15));
      if (entityIndex == heavyEntityIndex) {
        ranks = Distributions.mixValue(cardinality - 1, HEAVY_VALUE_SHARE, ranks);
      }
      boolean perHeader = entityIndex == 0 || (entityIndex > 1 && random.nextBoolean());
      boolean distinctInHeader = entityIndex == 1 && random.nextBoolean();
      int entityId = addEntityId(names[0], cardinality, ranks, perHeader, distinctInHeader);
      if (entityIndex > 1) {
        scopeCandidates.add(entityId);
      }
      addLevels(entityId, names, cardinality);
    }
  }

  private int addEntityId(
      String name,
      long cardinality,
      LongUnaryOperator ranks,
      boolean perHeader,
      boolean distinctInHeader) {
    ToLongFunction<RowLayout.Position> rankSampler =
        distinctInHeader ? createDistinctSampler(ranks) : draft.createSampler(perHeader, ranks);
    long salt = random.nextLong();
    Definition definition =
        new Definition.EntityId(
            position -> Hashing.permuteIndex(salt, rankSampler.applyAsLong(position), cardinality),
            draft.createIdSequence(),
            cardinality);
    int column =
        draft.addColumn(
            name + "_id", definition, draft.drawSurrogateFormat(name), random.nextDouble());
    if (perHeader) {
      draft.declareHeaderColumn(column);
    }
    if (distinctInHeader) {
      draft.declareKey(ColumnSet.of(SchemaDraft.HEADER_ID, column));
    }
    // Entity ids are listed twice, to receive twice as many attributes and aliases as levels.
    Collections.addAll(hierarchyNodes, column, column);
    Collections.addAll(unaliasedIds, column, column);
    return column;
  }

  private void addLevels(int entityId, String[] names, long entityCardinality) {
    int levelCount = random.nextInt(1, Math.clamp(columnCount / 13, 1, 3) + 1);
    int parent = entityId;
    long cardinality = entityCardinality;
    for (int level = 1; level <= levelCount; level++) {
      cardinality = Math.max(16 - 4 * level, raiseToPower(cardinality, 0.5, 0.72));
      Formats.Format format =
          draft.chooseElement(
              Formats.createText(random.nextLong(), random.nextInt(1, 3), 0),
              draft.drawSurrogateFormat(names[level]));
      Definition.Level definition =
          new Definition.Level(
              parent,
              random.nextLong(),
              Distributions.createZipf(cardinality, random.nextDouble(0.2, 0.9)),
              draft.createIdSequence(),
              cardinality);
      parent = draft.addChild(names[0] + "_" + names[level], definition, format, true);
      hierarchyNodes.add(parent);
      unaliasedIds.add(parent);
      if (level == 1 && scopeCandidates.contains(entityId) && random.nextInt(4) == 0) {
        scopeCandidates.set(scopeCandidates.indexOf(entityId), parent);
      }
    }
  }

  void addAttribute(AmountColumns amounts) {
    int parent = draft.chooseElement(hierarchyNodes);
    switch (random.nextInt(8)) {
      case 0 ->
          addAttribute(
              parent,
              "name",
              Distributions.createZipf(1 << 24, 0.7),
              Formats.createText(random.nextLong(), 2, 1));
      case 1 ->
          addAttribute(
              parent,
              draft.chooseElement("address", "description"),
              Distributions.createUniform(1L << 36),
              Formats.createText(random.nextLong(), 3, 3));
      case 2 -> addAttribute(parent, "since", createDateDistribution(), Formats.createDate());
      case 3 -> addAttribute(parent, "is_active", draft.createFlagDistribution(), flagFormat);
      case 4 ->
          amounts.addRate(
              addAttribute(
                  parent,
                  "rate",
                  Distributions.createZipf(random.nextInt(8, 30), 0.5),
                  Formats.createFixedPoint(2)));
      case 5 ->
          addAttribute(
              parent,
              draft.chooseElement("limit", "score", "size"),
              Distributions.createRightSkewed(random.nextInt(100, 100_000)),
              Formats.createInteger(0));
      case 6 ->
          addAttribute(
              parent,
              "closed_on",
              Distributions.mixValue(
                  Definition.NULL, random.nextDouble(0.7, 0.97), createDateDistribution()),
              Formats.createDate());
      default -> {
        int labelCount = random.nextInt(3, 20);
        addAttribute(
            parent,
            draft.chooseElement("type", "tier", "class"),
            Distributions.createZipf(labelCount, 1.1),
            Formats.createRandomLabels(random.nextLong(), labelCount));
      }
    }
  }

  private int addAttribute(
      int parent, String suffix, LongUnaryOperator distribution, Formats.Format format) {
    return draft.addChild(
        draft.getNamePrefix(parent) + suffix,
        new Definition.Attribute(parent, random.nextLong(), distribution),
        format,
        true);
  }

  void addAlias() {
    if (unaliasedIds.isEmpty()) {
      return;
    }
    int parent = draft.chooseElement(unaliasedIds);
    unaliasedIds.removeIf(column -> column == parent);
    int formatIndex = random.nextInt(4);
    Formats.Format format =
        switch (formatIndex) {
          case 0 ->
              Formats.createPrefixed(
                  SchemaDraft.abbreviateName(draft.getNamePrefix(parent)) + "-",
                  random.nextInt(6, 11));
          case 1 -> Formats.createUuid(random.nextLong());
          case 2 -> Formats.createHex(random.nextLong(), 0);
          default -> Formats.createText(random.nextLong(), 3, 0);
        };
    String suffix = List.of("code", "uuid", "token", "label").get(formatIndex);
    int column =
        draft.addChild(
            draft.getNamePrefix(parent) + suffix, new Definition.Alias(parent), format, false);
    draft.addRule(new Schema.Rule(ColumnSet.of(column), parent, false));
  }

  /** Samples without replacement within each header. */
  private ToLongFunction<RowLayout.Position> createDistinctSampler(LongUnaryOperator distribution) {
    long salt = random.nextLong();
    return position -> {
      long headerSalt = Hashing.hashValue(salt, position.headerIndex());
      long[] drawnValues = new long[position.lineIndex() + 1];
      int drawnCount = 0;
      for (int drawIndex = 0; drawnCount < drawnValues.length; drawIndex++) {
        drawnValues[drawnCount] =
            distribution.applyAsLong(Hashing.hashValue(headerSalt, drawIndex));
        int firstIndex = 0;
        while (drawnValues[firstIndex] != drawnValues[drawnCount]) {
          firstIndex++;
        }
        if (firstIndex == drawnCount) {
          drawnCount++;
        }
      }
      return drawnValues[position.lineIndex()];
    };
  }

  private LongUnaryOperator createDateDistribution() {
    return Distributions.createRightSkewed(7000).andThen(ageDays -> firstEpochDay - ageDays);
  }

  private long raiseToPower(long base, double minimumExponent, double maximumExponent) {
    return (long)
        StrictMath.pow((double) base, random.nextDouble(minimumExponent, maximumExponent));
  }
}
