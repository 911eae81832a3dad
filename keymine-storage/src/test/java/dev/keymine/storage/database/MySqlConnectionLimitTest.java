package dev.keymine.storage.database;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.testsupport.DatabaseServer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MySqlConnectionLimitTest {
  @Test
  void beginsASnapshotWithoutTheLockOnOneConnection() {
    try (DatabaseServer server = DatabaseServer.start(DatabaseServer.Product.MARIADB)) {
      server.execute(
          """
          CREATE TABLE parcels (id int);
          CREATE USER limited@localhost WITH MAX_USER_CONNECTIONS 1;
          GRANT SELECT ON parcels TO limited@localhost
          """);
      DatabaseUrl url = DatabaseUrl.parse(server.getUrl("limited") + "?table=parcels");
      DatabaseAccess access = DatabaseAccess.ofLocalCommand(Map.of());
      try (DatabaseShard shard = DatabaseShard.open(url, access, /* needsLock= */ false)) {
        assertThat(shard.tryPrepareSnapshot(/* excludesMaintenance= */ false)).isTrue();
        assertThat(shard.tryBeginSnapshot(Duration.ofSeconds(10))).isTrue();
      }
    }
  }
}
