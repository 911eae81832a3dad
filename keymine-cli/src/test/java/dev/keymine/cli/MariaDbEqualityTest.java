package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.keymine.testsupport.DatabaseServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.Arguments;

class MariaDbEqualityTest extends MySqlEqualityTest {
  @Override
  DatabaseServer.Product getProduct() {
    return DatabaseServer.Product.MARIADB;
  }

  @Override
  List<Arguments> listSupportedTypes() {
    List<Arguments> types = new ArrayList<>(super.listSupportedTypes());
    types.add(
        arguments(
            "uuid",
            "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'|'A0EEBC999C0B4EF8BB6D6BB9BD380A11'|'00000000-0000-0000-0000-000000000000'"));
    types.add(arguments("inet6", "'::1'|'0:0::1'|'::2'"));
    types.add(arguments("json", "'1.0'|'1.00'|'{}'"));
    return types;
  }

  @Test
  void profilesATableWithoutItsColumnOfLongText() {
    String table =
        createTable(
            "mediumtext CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci",
            "concat('é', repeat('a', 1100000))|'b'");
    assertThat(runCommand("profile", table, "--exclude-columns", "v").assertSuccess())
        .contains("2 rows");
    assertThat(runCommand("profile", table).error())
        .contains("'v'", "max_allowed_packet", "--exclude-columns");
    assertThat(runCommand("violations", table, "--lhs", "", "--rhs", "id").assertSuccess())
        .hasSizeGreaterThan(1_100_000);
  }
}
