package dev.keymine.cli.generate;

import static dev.keymine.cli.generate.Distribution.createSkewed;
import static dev.keymine.cli.generate.Distribution.createUniform;
import static dev.keymine.cli.generate.Distribution.createZipf;
import static dev.keymine.cli.generate.ValueFormat.ofCode;
import static dev.keymine.cli.generate.ValueFormat.ofDate;
import static dev.keymine.cli.generate.ValueFormat.ofDecimal;
import static dev.keymine.cli.generate.ValueFormat.ofInteger;
import static dev.keymine.cli.generate.ValueFormat.ofLabel;
import static dev.keymine.cli.generate.ValueFormat.ofTimestamp;
import static dev.keymine.cli.generate.ValueFormat.ofToken;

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
        List.of(), List.of(), new KeyPart("shipment_id", ofInteger(1_000_000_000), 3 * rowCount));
    model.addKey(List.of(), List.of(), new KeyPart("tracking_number", ofToken(), 4 * rowCount));
  }

  /** Returns the customer column. */
  private Column addOrder() {
    List<Column> orderKey =
        model.addKey(
            List.of(),
            List.of(),
            new KeyPart("order_id", ofInteger(100_000_000), rowCount / 3),
            new KeyPart("line_number", ofInteger(1), 6));
    Column order = orderKey.get(0);
    Column line = orderKey.get(1);
    model.addKey(List.of(order), List.of(line), new KeyPart("package_code", ofCode("P", 3), 1000));
    model.addKey(
        List.of(line), List.of(order), new KeyPart("invoice_number", ofCode("INV-", 10), 1));
    Column orderDate = model.addColumn("order_date", ofDate(), createUniform(DAY_COUNT), order);
    model.addColumn(
        "sales_channel", ofLabel("portal edi broker api counter"), createSkewed(5), order);
    model.addColumn("incoterm", ofLabel("DAP FCA EXW DDP FOB CIF CPT CIP"), createSkewed(8), order);
    Column customer =
        model.addColumn("customer_id", ofInteger(1_000_000), createZipf(rowCount / 8), order);
    model.addEquivalentColumn("customer_name", TextTemplate.COMPANY, customer);
    model.addColumn("billing_email", TextTemplate.EMAIL, createUniform(rowCount / 4), customer);
    model.addColumn(
        "customer_segment", ofLabel("retail industry wholesale public"), createSkewed(4), customer);
    Column currency =
        model.addColumn(
            "currency", ofLabel("USD EUR CNY GBP JPY INR CAD AUD"), createSkewed(8), customer);
    model.addColumn("exchange_rate", ofDecimal(50), createUniform(900), orderDate, currency);
    model.addKey(
        List.of(customer), List.of(), new KeyPart("customer_reference", ofCode("PO-", 10), 1));
    return customer;
  }

  private void addProduct(Column customer) {
    Column product = model.addColumn("product_sku", ofCode("SKU-", 9), createSkewed(rowCount / 8));
    model.addColumn(
        "product_description", TextTemplate.PRODUCT, createUniform(rowCount / 4), product);
    model.addColumn("supplier_name", TextTemplate.COMPANY, createSkewed(rowCount / 1000), product);
    Column tariff = model.addColumn("hs_code", ofInteger(100_000), createSkewed(5300), product);
    model.addColumn("commodity_group", ofInteger(1), createUniform(97), tariff);
    model.addColumn("hazard_class", ofInteger(1), createSkewed(9).withNulls(0.95), tariff);
    model.addColumn("quantity", ofInteger(1), createSkewed(50));
    model.addColumn("unit_price", ofDecimal(99), createSkewed(50_000), customer, product);
  }

  private Column addConsignee(double heavyShare) {
    long count = rowCount / 8;
    Column consignee =
        model.addColumn(
            "consignee_id",
            ofInteger(1_000_000),
            createUniform(count).withValue(count / 3, heavyShare));
    model.addColumn("consignee_name", TextTemplate.PERSON, createUniform(2 * count), consignee);
    model.addColumn("consignee_email", TextTemplate.EMAIL, createUniform(4 * count), consignee);
    model.addColumn("consignee_phone", ofCode("+", 10), createUniform(9_000_000_000L), consignee);
    return consignee;
  }

  /** Returns the postcode column. */
  private Column addDestination(Column consignee) {
    model.addColumn(
        "destination_street", TextTemplate.STREET, createUniform(rowCount / 4), consignee);
    long postcodeCount = Math.clamp(rowCount / 100, 500, 900_000);
    Column postcode =
        model.addColumn(
            "destination_postcode", ofCode("", 6), createUniform(postcodeCount), consignee);
    Column city =
        model.addColumn(
            "destination_city", TextTemplate.CITY, createSkewed(postcodeCount / 8), postcode);
    Column region = model.addColumn("destination_region", ofCode("R", 3), createUniform(900), city);
    model.addColumn("destination_country", ofLabel(COUNTRIES), createSkewed(32), region);
    return postcode;
  }

  private void addTransport(Column consignee, Column postcode) {
    Column pickup =
        model.addColumn("pickup_street", TextTemplate.STREET, createSkewed(rowCount / 8));
    model.addColumn("pickup_zone", ofCode("Z", 2), createUniform(60), pickup);
    Column carrier = model.addColumn("carrier_id", ofInteger(100), createZipf(400));
    model.addColumn("transport_mode", ofLabel("road sea air rail"), createSkewed(4), carrier);
    model.addKey(
        List.of(carrier), List.of(), new KeyPart("waybill_number", ofInteger(200_000_000), 1));
    List<Column> manifestKey =
        model.addKey(
            List.of(),
            List.of(),
            new KeyPart("ship_date", ofDate(), DAY_COUNT),
            new KeyPart("manifest_number", ofInteger(1), Math.ceilDiv(rowCount, DAY_COUNT * 12L)),
            new KeyPart("manifest_line", ofInteger(1), 20));
    Column shipDate = manifestKey.getFirst();
    List<Column> manifestEntry = manifestKey.subList(1, 3);
    Column manifest = manifestEntry.getFirst();
    model.addColumn(
        "driver_id", ofInteger(1000), createUniform(rowCount / 2000), shipDate, manifest);
    long hubCount = Math.clamp(rowCount / (DAY_COUNT * 500L), 12, 2000);
    Column hub =
        model
            .addKey(
                List.of(carrier, shipDate),
                manifestEntry,
                new KeyPart("origin_hub", ofCode("H", 4), hubCount),
                new KeyPart("dock_door", ofInteger(1), 24),
                new KeyPart("load_position", ofInteger(1), 8))
            .getFirst();
    Column originCity = model.addColumn("origin_city", TextTemplate.CITY, createUniform(600), hub);
    model.addColumn("origin_country", ofLabel(COUNTRIES), createSkewed(32), originCity);
    model.addColumn("distance_km", ofInteger(5), createSkewed(12_000), hub, postcode);
    model.addKey(
        List.of(consignee, shipDate),
        manifestEntry,
        new KeyPart("delivery_number", ofInteger(1), 1));
    Column container =
        model.addColumn("container_id", ofCode("KMU", 7), createUniform(rowCount / 10));
    model.addColumn(
        "container_type", ofLabel("40HC 20GP 40GP 40RF 20OT"), createSkewed(5), container);
    Column service =
        model.addColumn(
            "service_level",
            ofLabel("standard economy express next_day same_day"),
            createSkewed(5));
    Column weight = model.addColumn("weight_kg", ofDecimal(10), createSkewed(20_000));
    model.addColumn(
        "freight_charge", ofDecimal(450), createSkewed(90_000), carrier, service, weight);
  }

  private void addDelivery() {
    model.addColumn(
        "status",
        ofLabel("delivered in_transit held booked lost"),
        createSkewed(5).withValue(0, 0.7));
    model.addColumn(
        "delivered_at", ofTimestamp(), createUniform(DAY_COUNT * 86_400L).withNulls(0.08));
    model.addColumn("attempt_count", ofInteger(1), createSkewed(4));
    model.addColumn("insured_value", ofDecimal(5000), createSkewed(500_000).withNulls(0.85));
    model.addColumn("instructions", TextTemplate.INSTRUCTION, createZipf(100_000).withNulls(0.9));
    model.addColumn(
        "return_reason", ofLabel("damaged refused late wrong"), createSkewed(4).withNulls(0.97));
  }
}
