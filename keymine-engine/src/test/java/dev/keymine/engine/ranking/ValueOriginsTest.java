package dev.keymine.engine.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ColumnShape.Origin;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueOriginsTest {
  /** A semicolon separates the values of the column. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-10;NA;9999-12-31                 | TIME
          2027-01-10T08:00:00.123456+01:00         | TIME
          2027-01-10T08:00Z                        | TIME
          2027-01-10T08:00:00+01:00[Europe/Berlin] | TIME
          2027-01-10 08:00:00 +0000 UTC            | TIME
          2027-01-10 08:00:00,123                  | TIME
          2027-01-10 08:00:00 CEST                 | TIME
          10/Jan/2027:08:00:00 -0500               | TIME
          Sun, 10 Jan 2027 08:00:00 GMT            | TIME
          Sun Jan 10 08:00:00 UTC 2027             | TIME
          January 10, 2027                         | TIME
          1/10/2027 8:00 PM                        | TIME
          1/10/27 8:00                             | TIME
          2027-01-10 08:00-05:00                   | TIME
          Thu, 10 Jan 2027 08:00:00 +0000          | TIME
          Market 12                                | OTHER
          10.1.12.13                               | OTHER
          2-Jun-06                                 | TIME
          20270131;20270101                        | TIME
          1.79900000025E9;1.799000061E9            | TIME
          1.799E12;1.799000060007E12               | POSSIBLE_TIME
          1799000000;1799000061                    | POSSIBLE_TIME
          1400004000;1400000007;1400002000         | POSSIBLE_TIME
          12-03-14                                 | POSSIBLE_TIME
          2:10                                     | POSSIBLE_TIME
          3.14.2;3.11.10                           | OTHER
          12-33-4                                  | OTHER
          2027-13-40                               | OTHER
          Delivered at 10:30:00                    | OTHER
          A7;A8;A9;A10;A12;A13;A20;A21             | COUNTER
          A7;A8;A9;A10;A12;A13;A20;B21             | OTHER
          A8;A7;A9;A10;A12;A13;A20;A21             | OTHER
          """)
  void classifiesValues(String values, Origin expected) {
    assertThat(ValueOrigins.classifyValues(List.of(values.split(";")))).isEqualTo(expected);
  }
}
