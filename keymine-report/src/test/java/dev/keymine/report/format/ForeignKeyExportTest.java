package dev.keymine.report.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForeignKeyExportTest {
  @Test
  void addressesAReferencedStructFieldByItsPathInDbt() {
    ForeignKeyExport export =
        new ForeignKeyExport(
            List.of("orders", "customers"),
            List.of(
                new ForeignKeyExport.Reference(
                    "orders", List.of("buyer"), "customers", List.of("key.id"), 0, 0, false, true)),
            Map.of(new ForeignKeyExport.Column("customers", "key.id"), List.of("key", "id")),
            Map.of());
    assertThat(export.formatDbt())
        .contains("name: \"buyer\"\n        quote: true", "field: \"key.id\"\n");
  }
}
