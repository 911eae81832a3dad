package dev.keymine.engine.encoding;

/** The scratch space of one thread that stages blocks. */
final class StagingBuffers {
  final int[] hashes;
  final int[] indexes;
  final long[] numbers;
  final long[] packingScratch;
  final ValueBuffer values;

  StagingBuffers(int rowCount) {
    hashes = new int[rowCount];
    indexes = new int[rowCount];
    numbers = new long[rowCount];
    packingScratch = new long[rowCount];
    values = new ValueBuffer(rowCount, 16 * rowCount);
  }
}
