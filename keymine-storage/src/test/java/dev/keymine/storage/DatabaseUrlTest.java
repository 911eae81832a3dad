package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.spi.DatabaseUrl;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUrlTest {
  @Test
  void readsWhatItFormats() {
    DatabaseUrl url =
        DatabaseUrl.parse("postgres://a%40b@DB0/my%20db")
            .withDefaults("s.\"a.b&c+d#\"", "worker-1");
    assertThat(DatabaseUrl.parse(url.formatUrl())).isEqualTo(url);
    assertThat(List.of(url.user(), url.getAddress(), url.database()))
        .containsExactly("a@b", "db0:5432", "my db");
    assertThat(url.parseTableName()).containsExactly("s", "a.b&c+d#");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mysql://ana:SECRET@db0/freight",
        "mysql://ana:SEC/RET@SECRET@db0/freight",
        "mysql://ana@db0/freight?password=SECRET",
        "mysql://ana@db0,db1/SECRET",
        "mysql://ana%00@db0/SECRET",
        "mysql://db0/SECRET",
        "jdbc:mysql://db0/freight?password=SECRET"
      })
  void refusesAnyOtherFormWithoutRepeatingIt(String text) {
    assertThatThrownBy(() -> DatabaseUrl.parse(text))
        .hasMessageContaining("USER@HOST")
        .hasMessageNotContaining("SECRET");
  }

  @ParameterizedTest
  @CsvSource({
    "mysql://ana@*.db.example/freight, true",
    "mariadb://ana@one.db.example:3306/freight?table=t, true",
    "mysql://ana@*.b.example/freight, false",
    "mysql://ana@*.db.example:3307/freight, false",
    "mysql://ana@*.db.example/freight?table=u, false",
    "mysql://ana@*.db.example/other, false",
    "mysql://root@*.db.example/freight, false",
    "postgresql://ana@*.db.example:3306/freight, false"
  })
  void coversOnlyItsOwnShardsAsAGrant(String grant, boolean expected) {
    assertThat(
            DatabaseUrl.parse(grant)
                .coversShard(DatabaseUrl.parse("mysql://ana@one.db.example/freight?table=t")))
        .isEqualTo(expected);
  }

  @Test
  void doesNotCoverAnotherMySqlDatabaseThroughTheTableName() {
    assertThat(
            DatabaseUrl.parse("mysql://ana@db0/freight")
                .coversShard(DatabaseUrl.parse("mysql://ana@db0/freight?table=payroll.salaries")))
        .isFalse();
  }
}
