package dev.keymine.engine.rule.worker;

import dev.keymine.kernel.record.RecordLayout;

/** The codes of records that are grouped together. */
interface PartitionCodes {
  int getRecordCount();

  /** Writes the codes of a table column to the start of {@code codes}. */
  void readCodes(int column, long[] codes);

  /** Word-aligned records, which are followed by a word of padding. */
  record Records(RecordLayout layout, long[] words) implements PartitionCodes {
    @Override
    public int getRecordCount() {
      return (words.length - 1) / layout.getWordCount();
    }

    @Override
    public void readCodes(int column, long[] codes) {
      int field = layout.findField(column);
      int wordCount = layout.getWordCount();
      int offset = layout.offsets()[field];
      long mask = RecordLayout.createMask(layout.getCodeBits(field));
      int recordCount = getRecordCount();
      for (int i = 0; i < recordCount; i++) {
        codes[i] = RecordLayout.readBits(words, i * wordCount, offset) & mask;
      }
    }

    int getCodeBits(int column) {
      return layout.getCodeBits(layout.findField(column));
    }

    /** As {@link #readCodes}, for the first {@code count} of {@code records}. */
    void gatherCodes(int column, int[] records, int count, long[] codes) {
      int field = layout.findField(column);
      int wordCount = layout.getWordCount();
      int offset = layout.offsets()[field];
      long mask = RecordLayout.createMask(layout.getCodeBits(field));
      for (int i = 0; i < count; i++) {
        codes[i] = RecordLayout.readBits(words, records[i] * wordCount, offset) & mask;
      }
    }
  }
}
