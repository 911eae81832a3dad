package dev.keymine.cli.generate;

/**
 * A column of a generated table. Its type names the {@link RowSink} method that gets its values.
 */
record GeneratedColumn(String name, ValueType type) {
  enum ValueType {
    INTEGER,
    DECIMAL,
    DATE,
    TIMESTAMP,
    TEXT
  }
}
