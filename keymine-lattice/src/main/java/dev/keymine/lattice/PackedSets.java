package dev.keymine.lattice;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.common.SpillableBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Immutable agree sets in blocks, of about 3 bytes for each set of one word. Each block is sorted,
 * and the ranges of blocks may overlap.
 */
public record PackedSets(int wordCount, List<Block> blocks) {
  private static final int BLOCK_SIZE = 1 << 11;
  private static final int SLICE_BLOCK_COUNT = 64;

  /** Chooses sets. It is called by several threads. */
  public interface Filter {

    /** Returns whether to keep set {@code index} of the word-major {@code sets}. */
    boolean acceptsSet(long[][] sets, int index);
  }

  /**
   * Ascending sets with the same highest member.
   *
   * @param data for each word of each set, 4 bits with the byte count of its XOR with the previous
   *     set; then those bytes; then padding
   */
  public record Block(
      int size, ColumnSet first, ColumnSet last, ColumnSet union, SpillableBytes data) {
    private static final VarHandle LONGS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The heap of a block beside its data. */
    public static final int HEADER_BYTES = 264;

    private static Block packSets(long[][] sets, int start, int end, byte[] buffer) {
      int offset = Math.ceilDiv(sets.length * (end - start), 2);
      Arrays.fill(buffer, 0, offset, (byte) 0);
      long[] union = new long[sets.length];
      int index = 0;
      for (int w = 0; w < sets.length; w++) {
        long previous = sets[w][start];
        for (int i = start; i < end; i++, index++) {
          long difference = sets[w][i] ^ previous;
          int byteCount = Long.BYTES - (Long.numberOfLeadingZeros(difference) >>> 3);
          buffer[index >>> 1] |= (byte) (byteCount << ((index & 1) << 2));
          LONGS.set(buffer, offset, difference);
          offset += byteCount;
          previous ^= difference;
          union[w] |= previous;
        }
      }
      return new Block(
          end - start,
          ColumnSet.read(sets, start),
          ColumnSet.read(sets, end - 1),
          new ColumnSet(union),
          new SpillableBytes(Arrays.copyOf(buffer, offset + Long.BYTES)));
    }

    private void unpackSets(long[][] target, int start) {
      byte[] bytes = data.readBytes();
      int offset = Math.ceilDiv(target.length * size, 2);
      int index = 0;
      for (int w = 0; w < target.length; w++) {
        long[] words = target[w];
        long word = first.words()[w];
        for (int i = start; i < start + size; i++, index++) {
          int byteCount = (bytes[index >>> 1] >>> ((index & 1) << 2)) & 0xF;
          // Two shifts, because one of 64 bits would not shift.
          word ^= (long) LONGS.get(bytes, offset) & ~(-1L << (4 * byteCount) << (4 * byteCount));
          offset += byteCount;
          words[i] = word;
        }
      }
    }
  }

  /** Sorts and packs the word-major {@code sets}. */
  public static PackedSets packSets(long[][] sets, Compute compute) {
    return packSets(new SetList(sets), compute);
  }

  static PackedSets packSets(SetList list, Compute compute) {
    long[][] sets = SetSorter.sortByHighBits(list, compute);
    int sliceSize = SLICE_BLOCK_COUNT * BLOCK_SIZE;
    PackedSets[] slices = new PackedSets[Math.ceilDiv(list.size(), sliceSize)];
    compute.runSlices(
        list.size(),
        sliceSize,
        (start, end) -> slices[start / sliceSize] = packSlice(sets, start, end));
    return concatenate(sets.length, List.of(slices));
  }

  private static PackedSets packSlice(long[][] sorted, int sliceStart, int sliceEnd) {
    int maxWordCount = sorted.length * Math.min(BLOCK_SIZE, sliceEnd - sliceStart);
    byte[] buffer = new byte[(Long.BYTES + 1) * (maxWordCount + 1)];
    List<Block> blocks = new ArrayList<>();
    for (int start = sliceStart; start < sliceEnd; start += blocks.getLast().size) {
      int highestBit = ColumnSet.read(sorted, start).findHighestBit();
      int end =
          SetSorter.findFirst(
              start,
              Math.min(start + BLOCK_SIZE, sliceEnd),
              i -> ColumnSet.read(sorted, i).findHighestBit() > highestBit);
      blocks.add(Block.packSets(sorted, start, end, buffer));
    }
    return new PackedSets(sorted.length, blocks);
  }

  /** Returns the blocks of all {@code parts}, without copying their data. */
  public static PackedSets concatenate(int wordCount, List<PackedSets> parts) {
    List<Block> blocks = new ArrayList<>();
    for (PackedSets part : parts) {
      blocks.addAll(part.blocks);
    }
    return new PackedSets(wordCount, blocks);
  }

  public long countSets() {
    long count = 0;
    for (Block block : blocks) {
      count += block.size;
    }
    return count;
  }

  /** Returns the size on the heap if no block is spilled. */
  public long countBytes() {
    long bytes = 0;
    for (Block block : blocks) {
      bytes += Block.HEADER_BYTES + block.data.getLength();
    }
    return bytes;
  }

  /** Returns the size on the heap if all blocks are spilled. */
  public long countHeaderBytes() {
    return (long) Block.HEADER_BYTES * blocks.size();
  }

  /** Returns the bytes that spilling all blocks would free. */
  public long countResidentBytes() {
    long bytes = 0;
    for (Block block : blocks) {
      bytes += block.data.isResident() ? block.data.getLength() : 0;
    }
    return bytes;
  }

  /** Returns resident blocks with the same sets, which are spilled independently of these. */
  public PackedSets copyBlocks() {
    List<Block> copies = new ArrayList<>();
    for (Block block : blocks) {
      SpillableBytes data = new SpillableBytes(block.data.readBytes());
      copies.add(new Block(block.size, block.first, block.last, block.union, data));
    }
    return new PackedSets(wordCount, copies);
  }

  public PackedSets selectBlocks(Predicate<Block> predicate) {
    return new PackedSets(wordCount, blocks.stream().filter(predicate).toList());
  }

  /** Cuts the blocks into at least one part. A part ends once it has {@code setCount} sets. */
  public List<PackedSets> splitBlocks(long setCount) {
    List<PackedSets> parts = new ArrayList<>();
    int start = 0;
    long count = 0;
    for (int i = 0; i < blocks.size(); i++) {
      if (count >= setCount) {
        parts.add(new PackedSets(wordCount, List.copyOf(blocks.subList(start, i))));
        start = i;
        count = 0;
      }
      count += blocks.get(i).size;
    }
    parts.add(new PackedSets(wordCount, List.copyOf(blocks.subList(start, blocks.size()))));
    return parts;
  }

  /** Returns the word-major sets, in the order of the blocks. */
  public long[][] unpackSets(Compute compute) {
    int[] starts = new int[blocks.size() + 1];
    for (int i = 0; i < blocks.size(); i++) {
      starts[i + 1] = Math.addExact(starts[i], blocks.get(i).size);
    }
    long[][] sets = new long[wordCount][starts[blocks.size()]];
    compute.runSlices(
        blocks.size(),
        SLICE_BLOCK_COUNT,
        (start, end) -> {
          for (int i = start; i < end; i++) {
            blocks.get(i).unpackSets(sets, starts[i]);
          }
        });
    return sets;
  }

  /** Returns the sets that {@code filter} accepts. Only a few blocks are unpacked at a time. */
  public PackedSets selectSets(Filter filter, Compute compute) {
    PackedSets[] slices = new PackedSets[Math.ceilDiv(blocks.size(), SLICE_BLOCK_COUNT)];
    compute.runSlices(
        blocks.size(),
        SLICE_BLOCK_COUNT,
        (start, end) ->
            slices[start / SLICE_BLOCK_COUNT] = selectSlice(blocks.subList(start, end), filter));
    return concatenate(wordCount, List.of(slices));
  }

  private PackedSets selectSlice(List<Block> slice, Filter filter) {
    long[][] sets = new long[wordCount][BLOCK_SIZE];
    int[] indexes = new int[BLOCK_SIZE];
    SetList selected = new SetList(wordCount);
    List<Block> selectedBlocks = new ArrayList<>();
    for (Block block : slice) {
      block.unpackSets(sets, 0);
      int count = 0;
      for (int i = 0; i < block.size; i++) {
        indexes[count] = i;
        count += filter.acceptsSet(sets, i) ? 1 : 0;
      }
      if (count == block.size) {
        selectedBlocks.add(block);
      } else {
        for (int i = 0; i < count; i++) {
          selected.add(sets, indexes[i]);
        }
      }
    }
    selectedBlocks.addAll(packSets(selected.toArrays(), new SequentialCompute()).blocks);
    return new PackedSets(wordCount, selectedBlocks);
  }
}
