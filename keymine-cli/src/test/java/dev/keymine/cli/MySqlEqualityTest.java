package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.keymine.testsupport.DatabaseServer;
import dev.keymine.testsupport.DatabaseServer.Product;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.Arguments;

class MySqlEqualityTest extends DatabaseEqualityContract {
  /** With expansions, contractions, ignorable characters, and others that weigh as a space. */
  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "a",
          "A",
          "a ",
          "a  ",
          " a",
          "a\t",
          "a\0",
          "a \0",
          "a\u00a0",
          "a\u3000",
          "a \u200b",
          "a\u00ad",
          "ä",
          "a\u0308",
          "Ä",
          "ae",
          "æ",
          "å",
          "aa",
          "ß",
          "ss",
          "s",
          "ßß",
          "ßs",
          "ssss",
          "ßßßßßa",
          "ßßßßßb",
          "üüüüüa",
          "üüüüüb",
          "\ufdfa".repeat(5) + "a",
          "\ufdfa".repeat(5) + "b",
          "ßßa",
          "ßßb",
          "ch",
          "cH",
          "c",
          "ll",
          "l",
          "i",
          "I",
          "ı",
          "İ",
          "ü",
          "y",
          "ue",
          "üü",
          "üu",
          "ﬃ",
          "ffi",
          "ff",
          "ﬃa",
          "ﬃb",
          "\ufdfa",
          "\ufdfaa",
          "\ufdfab",
          "\ufdfa\ufdfa",
          "\ufdfa\ufdfaa",
          "㎯",
          "㎮",
          "あ",
          "ア",
          "ｱ",
          "中",
          "丮",
          "한",
          "\u1112\u1161\u11ab",
          "😀",
          "😁",
          "\ufffd",
          "?",
          "\u2020",
          "\u0120",
          "เก",
          "กเ");

  @Override
  Product getProduct() {
    return Product.MYSQL;
  }

  @Override
  String getSetupStatements() {
    return "SET GLOBAL time_zone = '+05:00', sql_mode = 'PAD_CHAR_TO_FULL_LENGTH', group_concat_max_len = 100000";
  }

  @Override
  String getCaseInsensitiveType() {
    return "varchar(10)";
  }

  @Override
  List<Arguments> listSupportedTypes() {
    String texts = "'a''\\\\b'|''|' '|'a'|'a '|'A'|'é'|'e'|'ß'|'ss'";
    String times =
        "'2027-01-31 12:00:00'|'2027-01-31 12:00:00.000001'|'2027-01-31 12:00:00.5'|'1970-01-02'";
    return List.of(
        arguments("boolean", "0|1|2|-1"),
        arguments("tinyint unsigned", "0|127|255"),
        arguments("smallint", "0|-1|32767"),
        arguments("mediumint", "0|-1|8388607|-8388608"),
        arguments("int unsigned zerofill", "0|1|4294967295"),
        arguments("bigint", "0|-1|9223372036854775807|-9223372036854775808"),
        arguments(
            "bigint unsigned",
            "0|9223372036854775807|9223372036854775808|18446744073709551615|18446744073709551614"),
        arguments("bit(64)", "0|1|18446744073709551615|18446744073709551614"),
        arguments("year", "0|1901|2000|'00'"),
        arguments("float", "0|0.1|0.10000001|16777216|16777218|1e-40"),
        arguments("double", "0|0.1|0.10000000000000002|1e300"),
        arguments("decimal(6,2)", "1|1.0|1.004|10|0|-1"),
        arguments("decimal(65,30)", "1|1.0|0|-1|1e-30|1e34"),
        arguments("date", "'2027-01-31'|'0001-01-01'|'9999-12-31'|'1582-10-10'"),
        arguments("date NULL", "'2027-03-03'|'2027-02-31'|'0000-00-00'|'2027-00-00'|'2027-01-00'"),
        arguments("datetime", times),
        arguments(
            "datetime(6)",
            times
                + "|'0000-00-00'|'2027-02-31 00:00:10'|'2027-02-31 00:00:01'|'2027-02-31 00:00:01.1'"),
        arguments("timestamp(3) NULL", times + "|0"),
        arguments("time(6)", "'00:00'|'24:00'|'-00:00:00.5'|'00:00:00.5'|'838:59:59'|'-838:59:59'"),
        arguments("char(5)", texts),
        arguments("varchar(5)", texts),
        arguments("text", texts),
        arguments("longtext CHARACTER SET latin1", texts),
        arguments("varchar(5) COLLATE utf8mb4_bin", texts),
        arguments("binary(3)", "''|'a'|'a '|'A'|X'6100'"),
        arguments("varbinary(3)", "''|'a'|'a '|'A'|X'6100'"),
        arguments(
            "longblob",
            "REPEAT('a', 250)|REPEAT('a', 251)|REPEAT('a', 65535)|REPEAT('a', 65536)|REPEAT('b', 65536)"),
        arguments("blob", "''|X'00'|X'ff'|X'fe'"),
        arguments("enum('low', 'it''s', 'high')", "'low'|'LOW'|'it''s'|'none'"),
        arguments("enum('yes', 'nö', '?')", "'yes'|'YES'|'yes '|'nö'|'no'|'?'"),
        arguments("enum('a', 'A', '?') COLLATE utf8mb4_bin", "'a'|'a '|'A'"));
  }

  @Override
  List<Arguments> listComparableTypes() {
    return List.of(
        arguments(
            List.of(
                "char(3)",
                "varchar(3)",
                "char(3) COLLATE utf8mb4_bin",
                "varchar(3) COLLATE utf8mb4_bin",
                "varchar(3) COLLATE latin1_bin",
                getUnpaddedType(),
                "varbinary(3)",
                "enum('a', 'b')",
                "enum('B', 'A')",
                "enum('a', 'A', 'b') COLLATE utf8mb4_bin"),
            "'a'|'a '|'A'|'b'"),
        arguments(
            List.of("tinyint", "bigint unsigned", "decimal(6,2)", "float", "double"),
            "0|1|1.5|100"),
        arguments(List.of("date", "datetime(3)"), "'2027-01-31'|'2027-01-31 12:00'"));
  }

  private String getUnpaddedType() {
    return "varchar(3) COLLATE utf8mb4_"
        + (getProduct() == Product.MYSQL ? "0900" : "nopad")
        + "_bin";
  }

  @Override
  List<Arguments> listUnsupportedTypes() {
    return List.of(
        arguments("point", "POINT(1, 2)", "type point"),
        getProduct() == Product.MYSQL
            ? arguments("vector(2)", "STRING_TO_VECTOR('[1, 2]')", "type vector")
            : arguments("set('a', 'b') CHARACTER SET binary", "'a,b'", "type set"),
        arguments("set('a', 'b')", "'a'", "type set"),
        arguments("varchar(5) CHARACTER SET sjis", "'a'", "collation sjis_japanese_ci"));
  }

  /**
   * Each collation of the supported character sets either groups as the server's {@code =} does, or
   * is refused.
   */
  @Test
  void matchesOrRefusesEveryCollation() {
    DatabaseServer server = shards.getServer(0);
    List<String> collations =
        server.queryRows(
            "SELECT %s FROM information_schema.collation_character_set_applicability WHERE character_set_name IN ('utf8mb4', 'utf8mb3', 'latin1', 'ascii')"
                .formatted(
                    shards.product() == Product.MYSQL ? "collation_name" : "full_collation_name"));
    Random random = new Random(45);
    List<String> texts = new ArrayList<>(TEXTS);
    List<String> characters = TEXTS.stream().filter(text -> text.length() <= 2).toList();
    while (texts.size() < 250) {
      texts.add(
          characters.get(random.nextInt(25)) + characters.get(random.nextInt(characters.size())));
    }
    List<String> refused = new ArrayList<>();
    List<String> mismatches = new ArrayList<>();
    ServerComparison comparison = new ServerComparison(getProduct(), server, new SoftAssertions());
    List<String> compared = new ArrayList<>();
    for (String collation : collations) {
      server.execute(
          "SET sql_mode = ''; DROP TABLE IF EXISTS collated; CREATE TABLE collated (id int, v varchar(6) COLLATE %s); INSERT INTO collated VALUES %s"
              .formatted(
                  collation,
                  IntStream.range(0, texts.size())
                      .mapToObj(id ->
                          "(%d, _utf8mb4 X'%s')"
                              .formatted(
                                  id,
                                  HexFormat.of()
                                      .formatHex(texts.get(id).getBytes(StandardCharsets.UTF_8))))
                      .collect(Collectors.joining(","))));
      CommandResult listing =
          CommandResult.runCommand(
              Map.of(),
              "violations",
              server.getUrl() + "?table=collated",
              "--lhs",
              "v",
              "--columns",
              "id");
      if (listing.error().contains("collation " + collation + " cannot be matched exactly")) {
        refused.add(collation);
        continue;
      }
      List<String> expected =
          server.queryRows(
              "SELECT DISTINCT GROUP_CONCAT(b.id ORDER BY b.id) FROM collated a, collated b WHERE STRCMP(a.v, b.v) = 0 GROUP BY a.id HAVING count(*) > 1");
      if (comparison.compareCondition("collated", "v IN ('A ', 'ss', 'ch', 'ue', 'i', '')")
          && comparison.compareJoin("collated", "collated")) {
        compared.add(collation);
      }
      List<String> actual = parseGroups(listing);
      if (!Set.copyOf(actual).equals(Set.copyOf(expected))) {
        mismatches.add(
            collation
                + ": "
                + actual.stream().filter(group -> !expected.contains(group)).toList()
                + ", expected "
                + expected.stream().filter(group -> !actual.contains(group)).toList());
      }
    }
    System.out.printf("%d of %d collations are refused%n", refused.size(), collations.size());
    assertThat(mismatches).isEmpty();
    comparison.softly().assertAll();
    assertThat(compared).contains("utf8mb4_bin", "utf8mb4_general_ci", "utf8mb4_unicode_ci");
    assertThat(refused)
        .doesNotContain(
            "utf8mb4_general_ci",
            "utf8mb4_unicode_ci",
            "utf8mb4_unicode_520_ci",
            "utf8mb4_0900_ai_ci",
            "utf8mb4_uca1400_ai_ci",
            "utf8mb4_bin",
            "latin1_swedish_ci");
  }

  @Test
  void listsATimestampInUtc() {
    assertThat(
            runCommand(
                    "violations",
                    createTable("timestamp NULL", "'2027-01-31 12:00:01'|'2027-01-31 12:00:01'"),
                    "--lhs",
                    "v")
                .assertSuccess())
        .contains("2027-01-31T07:00:01Z");
  }

  @Test
  void comparesAnEnumUnderItsCollation() {
    String lower = createTable("enum('open', 'done', '?')", "'open'|'open'|'done'") + "_all";
    String upper = createTable("enum('Open', 'Done')", "'open'") + "_all";
    compareWithServer(comparison -> {
      assertThat(comparison.compareJoin(lower, upper)).isTrue();
      assertThat(comparison.compareCondition(lower, "v = 'OPEN'")).isTrue();
    });
    assertThat(parseGroups(listShardsOfTwoTypes("enum('open')", "enum('Open')", "'open'")))
        .hasSize(1);
    // The order of its members needs no keys of the collation.
    String table = createTable("enum('ö', 'a') COLLATE latin1_german2_ci", "'ö'|'ö'|'a'|'a'");
    assertThat(listGroups(table, "v", "--rule-where", "v = 'ö'", "--keep-by", "v"))
        .containsExactly("0,1");
    String url = shards.getServer(0).getUrl() + "?table=";
    CommandResult.runCommand(Map.of(), "foreign-keys", url + table + "_all", url + lower)
        .assertSuccess();
  }

  @Test
  void refusesShardsWhoseTextHasDifferentEqualities() {
    String padded = "varchar(3) COLLATE utf8mb4_bin";
    assertThat(listShardsOfTwoTypes(padded, getUnpaddedType(), "'a '").error())
        .contains("column 'v' is", "utf8mb4_bin");
    assertThat(listShardsOfTwoTypes("enum('a')", "enum('a') COLLATE utf8mb4_bin", "'a'").error())
        .contains("column 'v' is", "utf8mb4_bin");
  }

  @Test
  void listsPaddedTextAsItIsStored() {
    String table = createTable("varchar(3) COLLATE utf8mb4_bin", "'a'|'b'|NULL|'c'|'a  '");
    assertThat(runCommand("violations", table, "--lhs", "v").assertSuccess())
        .hasLineCount(3)
        .contains("\"a\"", "\"a  \"");
  }

  @Test
  void readsValuesThatExceedThePacketLimit() {
    DatabaseServer server = shards.getServer(0);
    server.execute(
        """
        CREATE TABLE documents (id int, v longtext COLLATE utf8mb4_bin, shape linestring);
        SET @shape = ST_GeomFromText(CONCAT('LINESTRING(', REPEAT('1 2,', 40000), '3 4)'));
        INSERT INTO documents VALUES (0, REPEAT('a', 1100000), @shape), (1, REPEAT('b', 1100000), NULL), (2, REPEAT('a', 1100000), NULL);
        SET GLOBAL max_allowed_packet = 1048576
        """);
    try {
      CommandResult listing =
          CommandResult.runCommand(
              Map.of(), "violations", server.getUrl() + "?table=documents", "--lhs", "v");
      assertThat(parseGroups(listing)).containsExactly("0,2");
      // The two coordinates of the last point.
      assertThat(listing.output().contains("00000000000008400000000000001040")).isTrue();
    } finally {
      server.execute("SET GLOBAL max_allowed_packet = DEFAULT");
    }
  }

  @Test
  void computesAVirtualColumnAsOtherSessionsDo() {
    shards.execute(
        "CREATE TABLE visits (id int, arrived timestamp NULL, planned date, day date AS (DATE(arrived)) VIRTUAL, planned_day date AS (DATE(planned)) VIRTUAL)");
    DatabaseServer server = shards.getServer(0);
    server.execute(
        "SET sql_mode = ''; INSERT INTO visits (id, arrived, planned) VALUES (0, '2027-01-01 23:00', 0), (1, '2027-01-02 01:00', NULL), (2, '2027-01-02 23:00', '2027-01-01')");
    server.execute("SET GLOBAL sql_mode = 'NO_ZERO_DATE,NO_ZERO_IN_DATE'");
    try {
      for (String column : List.of("day", "planned", "planned_day")) {
        assertThat(listGroups("visits", column))
            .isEqualTo(
                server.queryRows(
                    "SELECT CONCAT(min(id), ',', max(id)) FROM visits GROUP BY CONCAT(%s) HAVING count(*) > 1"
                        .formatted(column)));
      }
    } finally {
      server.execute(getSetupStatements());
    }
  }

  @Test
  void acceptsShardsWithUnsignedIntegersOfTwoWidths() {
    assertThat(parseGroups(listShardsOfTwoTypes("int", "bigint", "7"))).hasSize(1);
    assertThat(parseGroups(listShardsOfTwoTypes("int unsigned", "bigint unsigned", "7")))
        .hasSize(1);
  }

  @Test
  void readsUnsignedIntegersOfTwoWidthsAsTheWiderAndRefusesASignedOne() {
    String url = shards.getServer(0).getUrl() + "?table=";
    String narrow = url + createTable("int unsigned", "4294967295|4294967295") + "_all";
    String wide = url + createTable("bigint unsigned", "~0|~0|4294967295") + "_all";
    String signed = url + createTable("bigint", "-1") + "_all";
    assertThat(
            CommandResult.runCommand(Map.of(), "violations", narrow, wide, "--lhs", "v")
                .assertSuccess())
        .hasLineCount(6)
        .contains("18446744073709551615", "4294967295");
    assertThat(CommandResult.runCommand(Map.of(), "profile", narrow, signed, wide).error())
        .contains("column 'v' is bigint");
  }

  @Test
  void findsAForeignKeyWithAZeroDate() {
    assertFindsForeignKeyOnlyWithSpecialValue("date", "datetime", "'2027-01-31'|'0000-00-00'");
  }

  @Test
  void ordersTheErrorValueOfAnEnumBeforeItsMembers() {
    String table = createTable("enum('open', 'done')", "'open'|'open'|'x'|'y'|'done'|'done'");
    assertThat(listGroups(table, "v", "--rule-where", "v = 'open'")).containsExactly("0,1");
    assertThat(listGroups(table, "v", "--rule-where", "v <> 'open'")).containsExactly("2,3", "4,5");
    assertThat(listGroups(table, "v", "--rule-where", "v < 'open'")).containsExactly("2,3");
    assertThat(listGroups(table, "v", "--rule-where", "v = ''")).containsExactly("2,3");
  }
}
