package dev.keymine.engine.snapshot;

import dev.keymine.testsupport.DatabaseServer;

class MariaDbTableTest extends MySqlTableTest {
  @Override
  DatabaseServer.Product getProduct() {
    return DatabaseServer.Product.MARIADB;
  }
}
