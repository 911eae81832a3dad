package dev.keymine.engine.encoding;

/** A version of a column in some shards, where its codes are below {@code 1L << codeBits}. */
public record EncodedColumn(ColumnHeader header, int codeBits) {
  public ColumnVersion getVersion() {
    return header.version();
  }

  /** Returns the column of the shards of both. */
  public EncodedColumn merge(EncodedColumn other) {
    return codeBits >= other.codeBits ? this : other;
  }
}
