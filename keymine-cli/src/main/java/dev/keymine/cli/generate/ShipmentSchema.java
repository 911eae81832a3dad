package dev.keymine.cli.generate;

import static dev.keymine.cli.generate.Distribution.skewed;
import static dev.keymine.cli.generate.Distribution.uniform;
import static dev.keymine.cli.generate.Distribution.zipf;
import static dev.keymine.cli.generate.ValueFormat.code;
import static dev.keymine.cli.generate.ValueFormat.date;
import static dev.keymine.cli.generate.ValueFormat.decimal;
import static dev.keymine.cli.generate.ValueFormat.integer;
import static dev.keymine.cli.generate.ValueFormat.label;
import static dev.keymine.cli.generate.ValueFormat.timestamp;
import static dev.keymine.cli.generate.ValueFormat.token;

import dev.keymine.cli.generate.RowModel.Column;
import dev.keymine.cli.generate.RowModel.KeyPart;
import java.util.List;

/**
 * The 60 columns and the rules of the planted table. Entity counts grow with the row count, so the
 * share of repeating values is the same at every size. The rules never depend on the size.
 */
final class ShipmentSchema {
  private static final int DAY_COUNT = 1461;
  private static final String COUNTRIES =
      "US CN DE GB FR JP IN IT CA NL ES KR MX BR AU PL SE BE CH TR AT DK NO IE SG VN TH PT CZ FI NZ ZA";

  private final long rowCount;
  private final RowModel model;

  private ShipmentSchema(long rowCount, long seed) {
    this.rowCount = rowCount;
    model = new RowModel(rowCount, seed);
  }

  /** One consignee receives {@code heavyShare} of the rows. */
  static RowModel createModel(long rowCount, long seed, double heavyShare) {
    ShipmentSchema schema = new ShipmentSchema(rowCount, seed);
    schema.addIdentifiers();
    Column customer = schema.addOrder();
    schema.addProduct(customer);
    Column consignee = schema.addConsignee(heavyShare);
    Column postcode = schema.addDestination(consignee);
    schema.addTransport(consignee, postcode);
    schema.addDelivery();
    return schema.model;
  }

  private void addIdentifiers() {
    model.addKey(
        List.of(), List.of(), new KeyPart("shipment_id", integer(1_000_000_000), 3 * rowCount));
    model.addKey(List.of(), List.of(), new KeyPart("tracking_number", token(), 4 * rowCount));
  }

  /** Returns the customer column. */
  private Column addOrder() {
    List<Column> orderKey =
        model.addKey(
            List.of(),
            List.of(),
            new KeyPart("order_id", integer(100_000_000), rowCount / 3),
            new KeyPart("line_number", integer(1), 6));
    Column order = orderKey.get(0);
    Column line = orderKey.get(1);
    model.addKey(List.of(order), List.of(line), new KeyPart("package_code", code("P", 3), 1000));
    model.addKey(List.of(line), List.of(order), new KeyPart("invoice_number", code("INV-", 10), 1));
    Column orderDate = model.addColumn("order_date", date(), uniform(DAY_COUNT), order);
    model.addColumn("sales_channel", label("portal edi broker api counter"), skewed(5), order);
    model.addColumn("incoterm", label("DAP FCA EXW DDP FOB CIF CPT CIP"), skewed(8), order);
    Column customer = model.addColumn("customer_id", integer(1_000_000), zipf(rowCount / 8), order);
    model.addEquivalentColumn("customer_name", TextTemplate.COMPANY, customer);
    model.addColumn("billing_email", TextTemplate.EMAIL, uniform(rowCount / 4), customer);
    model.addColumn(
        "customer_segment", label("retail industry wholesale public"), skewed(4), customer);
    Column currency =
        model.addColumn("currency", label("USD EUR CNY GBP JPY INR CAD AUD"), skewed(8), customer);
    model.addColumn("exchange_rate", decimal(50), uniform(900), orderDate, currency);
    model.addKey(
        List.of(customer), List.of(), new KeyPart("customer_reference", code("PO-", 10), 1));
    return customer;
  }

  private void addProduct(Column customer) {
    Column product = model.addColumn("product_sku", code("SKU-", 9), skewed(rowCount / 8));
    model.addColumn("product_description", TextTemplate.PRODUCT, uniform(rowCount / 4), product);
    model.addColumn("supplier_name", TextTemplate.COMPANY, skewed(rowCount / 1000), product);
    Column tariff = model.addColumn("hs_code", integer(100_000), skewed(5300), product);
    model.addColumn("commodity_group", integer(1), uniform(97), tariff);
    model.addColumn("hazard_class", integer(1), skewed(9).withNulls(0.95), tariff);
    model.addColumn("quantity", integer(1), skewed(50));
    model.addColumn("unit_price", decimal(99), skewed(50_000), customer, product);
  }

  private Column addConsignee(double heavyShare) {
    long count = rowCount / 8;
    Column consignee =
        model.addColumn(
            "consignee_id", integer(1_000_000), uniform(count).withValue(count / 3, heavyShare));
    model.addColumn("consignee_name", TextTemplate.PERSON, uniform(2 * count), consignee);
    model.addColumn("consignee_email", TextTemplate.EMAIL, uniform(4 * count), consignee);
    model.addColumn("consignee_phone", code("+", 10), uniform(9_000_000_000L), consignee);
    return consignee;
  }

  /** Returns the postcode column. */
  private Column addDestination(Column consignee) {
    model.addColumn("destination_street", TextTemplate.STREET, uniform(rowCount / 4), consignee);
    long postcodeCount = Math.clamp(rowCount / 100, 500, 900_000);
    Column postcode =
        model.addColumn("destination_postcode", code("", 6), uniform(postcodeCount), consignee);
    Column city =
        model.addColumn("destination_city", TextTemplate.CITY, skewed(postcodeCount / 8), postcode);
    Column region = model.addColumn("destination_region", code("R", 3), uniform(900), city);
    model.addColumn("destination_country", label(COUNTRIES), skewed(32), region);
    return postcode;
  }

  private void addTransport(Column consignee, Column postcode) {
    Column pickup = model.addColumn("pickup_street", TextTemplate.STREET, skewed(rowCount / 8));
    model.addColumn("pickup_zone", code("Z", 2), uniform(60), pickup);
    Column carrier = model.addColumn("carrier_id", integer(100), zipf(400));
    model.addColumn("transport_mode", label("road sea air rail"), skewed(4), carrier);
    model.addKey(
        List.of(carrier), List.of(), new KeyPart("waybill_number", integer(200_000_000), 1));
    List<Column> manifestKey =
        model.addKey(
            List.of(),
            List.of(),
            new KeyPart("ship_date", date(), DAY_COUNT),
            new KeyPart("manifest_number", integer(1), Math.ceilDiv(rowCount, DAY_COUNT * 12L)),
            new KeyPart("manifest_line", integer(1), 20));
    Column shipDate = manifestKey.getFirst();
    List<Column> manifestEntry = manifestKey.subList(1, 3);
    Column manifest = manifestEntry.getFirst();
    model.addColumn("driver_id", integer(1000), uniform(rowCount / 2000), shipDate, manifest);
    long hubCount = Math.clamp(rowCount / (DAY_COUNT * 500L), 12, 2000);
    Column hub =
        model
            .addKey(
                List.of(carrier, shipDate),
                manifestEntry,
                new KeyPart("origin_hub", code("H", 4), hubCount),
                new KeyPart("dock_door", integer(1), 24),
                new KeyPart("load_position", integer(1), 8))
            .getFirst();
    Column originCity = model.addColumn("origin_city", TextTemplate.CITY, uniform(600), hub);
    model.addColumn("origin_country", label(COUNTRIES), skewed(32), originCity);
    model.addColumn("distance_km", integer(5), skewed(12_000), hub, postcode);
    model.addKey(
        List.of(consignee, shipDate), manifestEntry, new KeyPart("delivery_number", integer(1), 1));
    Column container = model.addColumn("container_id", code("KMU", 7), uniform(rowCount / 10));
    model.addColumn("container_type", label("40HC 20GP 40GP 40RF 20OT"), skewed(5), container);
    Column service =
        model.addColumn(
            "service_level", label("standard economy express next_day same_day"), skewed(5));
    Column weight = model.addColumn("weight_kg", decimal(10), skewed(20_000));
    model.addColumn("freight_charge", decimal(450), skewed(90_000), carrier, service, weight);
  }

  private void addDelivery() {
    model.addColumn(
        "status", label("delivered in_transit held booked lost"), skewed(5).withValue(0, 0.7));
    model.addColumn("delivered_at", timestamp(), uniform(DAY_COUNT * 86_400L).withNulls(0.08));
    model.addColumn("attempt_count", integer(1), skewed(4));
    model.addColumn("insured_value", decimal(5000), skewed(500_000).withNulls(0.85));
    model.addColumn("instructions", TextTemplate.INSTRUCTION, zipf(100_000).withNulls(0.9));
    model.addColumn(
        "return_reason", label("damaged refused late wrong"), skewed(4).withNulls(0.97));
  }
}
