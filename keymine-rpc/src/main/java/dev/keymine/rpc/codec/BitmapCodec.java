package dev.keymine.rpc.codec;

import java.util.BitSet;

/** Writes a {@code boolean[]} as one bit for each element. A further set bit marks its end. */
record BitmapCodec() implements ValueCodec {
  private static final ValueCodec WORDS = new CompositeCodecs.PrimitiveArrayCodec(ArrayType.LONGS);

  @Override
  public void writeValue(MessageWriter writer, Object value) {
    boolean[] flags = (boolean[]) value;
    long[] words = new long[flags.length / Long.SIZE + 1];
    for (int i = 0; i < flags.length; i++) {
      words[i >>> 6] |= (flags[i] ? 1L : 0) << i;
    }
    words[words.length - 1] |= 1L << flags.length;
    WORDS.writeValue(writer, words);
  }

  @Override
  public Object readValue(MessageReader reader) {
    BitSet bits = BitSet.valueOf((long[]) WORDS.readValue(reader));
    boolean[] flags = new boolean[Math.max(0, bits.length() - 1)];
    bits.clear(flags.length);
    bits.stream().forEach(i -> flags[i] = true);
    return flags;
  }
}
