package dev.keymine.storage.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.testsupport.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders a column whose declared type is text, as a data frame has for unparsed times. */
class TextColumnOrderingTest {
  private RowOrdering ordering;

  @BeforeEach
  void createOrdering(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("text.parquet");
    TestTables.writeParquet(file, "SELECT 'a' updated", "");
    ordering = new RowOrdering("updated", ShardReaders.inferSchema(file, InputOptions.DEFAULT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-07T11:00:00Z;2027-01-07T08:00:00-05:00",
        "2027-10-31 02:30:00+02:00;2027-10-31 02:10:00+01:00",
        "2027-01-07T10:00:00Z;2027-01-07T10:00:00.5Z;2027-01-07 10:00:01 UTC;2027-01-07T12:01+02:00",
        ";0001-01-01 00:00;2027-01-07;2027-01-07 10:00;2027-01-07-2;2027-01-08;9999-12-31 23:59;unknown",
        "10;12 Main Street;12A;9;9,5;ORD-10;ORD-9;rev09;rev10",
        "2027-01-07 10:00:00 INFO started;2027/01/07 09:30:05;20270107-0001;202702",
        "2027-01-07T10:00:00-05:00;9999-12-31T23:59:59Z;9999-12-31 23:59:59 -0500;9999-12-31 23:59:59 -0800",
        "2027-01-07 10:00:00;2027-01-07 10:00:00,123;2027-01-07 11:00:00 +0000 UTC;2027-01-07 12:00;2027-01-07 24:00:00",
        "2027-01-07 08:00-12:00;2027-01-07 09:00-10:00;2027-01-07 16:00-18:00;2027-01-08 00:00-04:00",
        "2027-01-07 09:00;2027-01-07 09:00 (2)",
        "2027-01-07 09:00;2027-01-07 10:00:00Z;2027-01-07 11;2027-01-07 EOD",
        "2027-01-07 08:00:00-12:00:00;2027-01-07 09:00:00-10:00:00",
        "1920-01-07T10:00:00-03:30:52;2027-01-07T10:00:00-03:30",
        "2027-01-07 001;2027-01-07 3fa9c12;2027-01-07 A01;2027-01-07 a1b2c3d",
        "0a1b2c3;10-4711;10-4712;11-2021;5f3e2d1;6f3e2d1;70feb37",
        "0AB1CD;0XY2ZW;1AB2CD;1MAY27;3DEC45XY;V12345;V1235A;dec2019a-1111-4111-8111-111111111111;dec2019a1111411181111111111111ab",
        "09:00:00+00;10:00:00+00",
        "2027-01-07 09:00:00 JST;2027-01-07 10:00:00 JST",
        "0 days 09:00:00;1 days 02:00:00",
        "09:30;10:00:00;36:00:00"
      })
  void ordersIsoTimesByInstantAndOtherTextAsBytes(String ascendingValues) {
    assertThat(createKeys(ascendingValues))
        .map(HexFormat.of()::formatHex)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9/30/2027 3:04:05 PM",
        "30.09.2027",
        "30SEP2027",
        "Sep 30, 2027",
        "2027-9-30",
        "2027/09/30 9:05",
        "2027-09-30 03:04 PM",
        "2027-10-31 02:30 CEST;2027-10-31 02:10 CET",
        "2027/10/31 02:30:00+02:00;2027/10/31 02:10:00+01:00",
        "2027-01-07 10:00:00-05:00;2027-01-07 24:00:00-05:00",
        "09:00:00+00;10:00:00+02",
        "09:00:00;1 day 02:00:00",
        "-1 days +23:00:00",
        "9:05",
        "03:04 PM",
        "2 days 01:00:00;10 days 01:00:00",
        "rev9;rev10",
        "rev9a;rev10a",
        "REV9A;REV10A",
        "v9a;v10a",
        "1MAY27",
        "2027-01-07 09:30:15-05:00;2027-01-07 10:00-05:00",
        "2027-10-31 01:30:00 BST;2027-10-31 01:10:00 GMT",
        "2027-10-31 02:30:00 +0200 CEST;2027-10-31 02:10:00 +0100 CET",
        "2027-01-07T11:00:00+01:00[Europe/Paris];2027-01-07T10:00:00-05:00[America/New_York]",
        "2027-09-30 9:05",
        "2027-01-07T10:00:00-05:00;2027-01-07T11:00:00-05:00[America/New_York]",
        "2027-01-07 10:00:00-05:00;2027-01-07 11:00:00 -0500 EST",
        "v1.9.0;v1.10.0-rc1",
        "v1;V2"
      })
  void refusesTimesAndVersionsWhoseBytesHaveAnotherOrder(String values) {
    assertThatThrownBy(() -> createKeys(values)).hasMessageStartingWith("keep_by: 'updated' has");
  }

  /** A window of delivery has the same form. */
  @Test
  @ExpectedFailure(bug = "W112", message = "is not sorted")
  void ordersOffsetsAfterTimesWithoutSeconds() {
    assertThat(createKeys("2027-01-07 11:00-03:00;2027-01-07 10:00-05:00"))
        .isSortedAccordingTo(Arrays::compareUnsigned);
  }

  @Test
  void givesOneInstantOneKey() {
    assertThat(createKeys("2027-01-07 10:00:00.500;2027-01-07T05:00:00.5-05:00"))
        .map(HexFormat.of()::formatHex)
        .satisfies(keys -> assertThat(keys.getFirst()).isEqualTo(keys.getLast()));
  }

  private List<byte[]> createKeys(String values) {
    return Arrays.stream(values.split(";", -1))
        .map(value -> ordering.createSortKey(List.of(value.getBytes(StandardCharsets.UTF_8))))
        .toList();
  }
}
