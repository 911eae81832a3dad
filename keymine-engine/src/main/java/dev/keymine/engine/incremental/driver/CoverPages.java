package dev.keymine.engine.incremental.driver;

import dev.keymine.engine.incremental.protocol.Page;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Stores packed agree sets in pages. */
final class CoverPages {
  /** A block's size and data length, its three sets, and its data. */
  private static final int ARRAYS_PER_BLOCK = 5;

  private CoverPages() {}

  static Page createPage(List<String> texts, PackedSets sets) {
    List<long[]> arrays = new ArrayList<>();
    arrays.add(new long[] {sets.wordCount()});
    for (PackedSets.Block block : sets.blocks()) {
      long[] data = new long[Math.ceilDiv(block.data().length, Long.BYTES)];
      ByteBuffer.wrap(Arrays.copyOf(block.data(), data.length * Long.BYTES))
          .asLongBuffer()
          .get(data);
      arrays.addAll(
          List.of(
              new long[] {block.size(), block.data().length},
              block.first().words(),
              block.last().words(),
              block.union().words(),
              data));
    }
    return new Page(texts, arrays);
  }

  static PackedSets readSets(Page page) {
    List<long[]> arrays = page.arrays();
    List<PackedSets.Block> blocks = new ArrayList<>();
    for (int i = 1; i < arrays.size(); i += ARRAYS_PER_BLOCK) {
      int[] sizes = Page.narrowValues(arrays.get(i));
      ByteBuffer data = ByteBuffer.allocate(arrays.get(i + 4).length * Long.BYTES);
      data.asLongBuffer().put(arrays.get(i + 4));
      blocks.add(
          new PackedSets.Block(
              sizes[0],
              new ColumnSet(arrays.get(i + 1)),
              new ColumnSet(arrays.get(i + 2)),
              new ColumnSet(arrays.get(i + 3)),
              Arrays.copyOf(data.array(), sizes[1])));
    }
    return new PackedSets(Math.toIntExact(arrays.getFirst()[0]), blocks);
  }
}
