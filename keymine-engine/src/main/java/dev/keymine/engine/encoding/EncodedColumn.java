package dev.keymine.engine.encoding;

/** A version of a column in some shards, with the statistics of those shards. */
public record EncodedColumn(ColumnHeader header, Encoding.Column statistics) {
  public ColumnVersion getVersion() {
    return header.version();
  }

  /** Returns the column of the shards of both, with the header of {@code later}. */
  public EncodedColumn merge(EncodedColumn later) {
    return new EncodedColumn(later.header, statistics.merge(later.statistics));
  }
}
