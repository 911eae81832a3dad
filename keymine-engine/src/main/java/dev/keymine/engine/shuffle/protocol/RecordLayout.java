package dev.keymine.engine.shuffle.protocol;

/**
 * The bits of a shuffled row: an optional key, and then codes, with no gaps. On the wire a record
 * is padded to whole bytes, and in a reducer to whole words.
 *
 * @param columnIndexes table indexes
 * @param offsets the bit offset of each column, and then the total size; the key precedes them
 */
public record RecordLayout(int[] columnIndexes, int[] offsets) {
  /**
   * The bytes that a reducer reserves for each received byte: the received blocks and their
   * partitioned copy exist together, and the copy is padded to words.
   */
  public static final double MEMORY_FACTOR = 2.25;

  /** As the first field of a record with no key: how many equal rows of one chunk it stands for. */
  public static final int ROW_COUNT_COLUMN = -1;

  public static final int ROW_COUNT_BITS = 17;

  public static RecordLayout create(int keyBits, int[] columnIndexes, int[] codeBits) {
    int[] offsets = new int[columnIndexes.length + 1];
    offsets[0] = keyBits;
    for (int i = 0; i < columnIndexes.length; i++) {
      offsets[i + 1] = offsets[i] + codeBits[i];
    }
    return new RecordLayout(columnIndexes, offsets);
  }

  public int getKeyBits() {
    return offsets[0];
  }

  public boolean hasRowCount() {
    return columnIndexes.length > 0 && columnIndexes[0] == ROW_COUNT_COLUMN;
  }

  /** Returns a field of the word-aligned record at {@code start}. */
  public long readField(long[] records, int start, int field) {
    return readBits(records, start, offsets[field]) & createMask(getCodeBits(field));
  }

  /** Returns the field of the table column {@code columnIndex}, which must be present. */
  public int findField(int columnIndex) {
    int field = 0;
    while (columnIndexes[field] != columnIndex) {
      field++;
    }
    return field;
  }

  /** Returns the bytes by which waves are sized: more than on the wire if padding is large. */
  public double getPlannedBytes() {
    return Math.max(getByteCount(), (getByteCount() + getWordCount() * Long.BYTES) / MEMORY_FACTOR);
  }

  public int getCodeBits(int field) {
    return offsets[field + 1] - offsets[field];
  }

  public int getByteCount() {
    return Math.max(1, Math.ceilDiv(offsets[columnIndexes.length], Byte.SIZE));
  }

  public int getWordCount() {
    return Math.ceilDiv(getByteCount(), Long.BYTES);
  }

  /** Returns the mask of the lowest {@code bits} bits, for 0 to 64 bits. */
  public static long createMask(int bits) {
    return bits == 0 ? 0 : -1L >>> -bits;
  }

  /**
   * Returns the bits from {@code offset} of the record at {@code start}, to be masked by the
   * caller. The array has one word of padding.
   */
  public static long readBits(long[] records, int start, int offset) {
    int index = start + (offset >>> 6);
    return records[index] >>> offset | records[index + 1] << 1 << ~offset;
  }
}
