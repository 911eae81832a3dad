package dev.keymine.client.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource.ColumnForm;
import dev.keymine.storage.spi.DatabaseSource.Match;
import dev.keymine.storage.spi.DatabaseUrl;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlConditionsTest {
  /** The PostgreSQL of the other tests may precede version 17, which has these values. */
  @ParameterizedTest
  @ValueSource(strings = {"infinity", "-infinity"})
  void writesAnInfiniteIntervalByName(String text) {
    String condition =
        new SqlConditions(DatabaseUrl.Dialect.POSTGRESQL, "UTF8")
            .formatEquality(
                "retention",
                new ColumnForm(DataType.Kind.DURATION, Match.VALUE),
                /* isKey= */ false,
                DataType.TEXT,
                text.getBytes(StandardCharsets.US_ASCII));
    assertThat(condition).isEqualTo("retention = '" + text + "'");
  }
}
