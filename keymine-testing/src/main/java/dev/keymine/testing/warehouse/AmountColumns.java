package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Distributions;
import dev.keymine.testing.warehouse.values.Formats;
import dev.keymine.testing.warehouse.values.GappedSequence;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws the measures of a schema, and the amounts that are computed from them. */
final class AmountColumns {
  private static final int MEASURE_GROUP_SIZE = 16;

  private final Random random;
  private final SchemaDraft draft;
  private final List<Integer> amounts = new ArrayList<>();
  private final List<Integer> rates = new ArrayList<>();
  private int quantity;
  private int unitPrice;

  AmountColumns(Random random, SchemaDraft draft) {
    this.random = random;
    this.draft = draft;
  }

  /** Offers a column of percentages as a factor of one later amount. */
  void addRate(int column) {
    rates.add(column);
  }

  void addPricing() {
    int quantityColumn =
        draft.addIndependent(
            "quantity",
            false,
            draft.createSampler(
                false,
                Distributions.createZipf(random.nextInt(10, 200), random.nextDouble(1.1, 2))),
            Formats.createInteger(1));
    int priceColumn = addMeasure("unit_price", Formats.createFixedPoint(2));
    quantity = quantityColumn;
    unitPrice = priceColumn;
    amounts.add(
        draft.addFormula(
            "gross_amount",
            new int[] {priceColumn, quantityColumn},
            values -> values[priceColumn] * (values[quantityColumn] + 1),
            Formats.createFixedPoint(2)));
  }

  /** Adds a computed amount and at most one new measure. */
  void addComputedAmount() {
    Formats.Format format = Formats.createFixedPoint(2);
    int quantityColumn = quantity;
    int priceColumn = unitPrice;
    int kindIndex = random.nextInt(rates.isEmpty() ? 3 : 5);
    if (kindIndex >= 3) {
      int rate = rates.remove(/* index */ random.nextInt(rates.size()));
      draft.addFormula(
          draft.chooseElement("tax_amount", "commission"),
          new int[] {priceColumn, quantityColumn, rate},
          values -> values[priceColumn] * (values[quantityColumn] + 1) * values[rate] / 100,
          format);
    } else if (kindIndex == 2) {
      int cost = addMeasure("unit_cost", format);
      draft.addFormula(
          "margin",
          new int[] {cost, priceColumn, quantityColumn},
          values -> (values[priceColumn] - values[cost]) * (values[quantityColumn] + 1),
          format);
    } else {
      int amount = draft.chooseElement(amounts);
      int charge = addMeasure(draft.chooseElement("freight", "surcharge", "fee"), format);
      amounts.add(
          draft.addFormula(
              "total_amount",
              new int[] {charge, amount},
              values -> values[amount] + values[charge],
              format));
    }
  }

  int addMeasure(String name, Formats.Format format) {
    Definition definition =
        new Definition.Measure(
            draft.createSampler(
                false, Distributions.createRightSkewed(random.nextInt(30_000, 400_000))),
            new GappedSequence(random.nextLong(), MEASURE_GROUP_SIZE));
    return draft.addColumn(name, definition, format, random.nextDouble());
  }
}
