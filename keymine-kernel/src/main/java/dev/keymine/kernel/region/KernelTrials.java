package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The calls by which {@link KernelSelector} gets each loop of a kernel compiled, and sees that it
 * is. They take an index below 64. Even indexes give equal work. Odd ones take the other paths,
 * since a path that compiled code has not seen returns it to the interpreter.
 */
final class KernelTrials {
  private static final int SET_COUNT = 203;
  private static final int RECORD_COUNT = 64;

  /** With more, each inner loop is first compiled for on-stack replacement, which takes as long. */
  private static final int SCORED_ROW_COUNT = 3;

  private final long[] sets = new long[SET_COUNT];
  private final long[] pairs = new long[SET_COUNT];
  private final int[] rows = new int[2 * RECORD_COUNT];
  private final long[] output = new long[RECORD_COUNT * RECORD_COUNT];
  private final long[][] target = new long[4][SET_COUNT];

  KernelTrials() {
    for (int i = 0; i < SET_COUNT; i++) {
      sets[i] = Hashes.mixBits(i) << 1;
      pairs[i] = i % RECORD_COUNT;
    }
  }

  /** Returns the calls of all loops but that of {@link #createScoring}. */
  List<ObjIntConsumer<SearchKernel>> listOtherCalls() {
    return List.of(
        createComparison(1),
        createComparison(3),
        createFilling(),
        (kernel, i) -> kernel.listPairs(rows, 0, 1 + i / 2, 0, countRows(i), output, 0),
        (kernel, i) ->
            kernel.uniteDifferences(
                sets, rows, 0, countRows(i), i % 2 == 0 ? RECORD_COUNT : i, output),
        (kernel, i) -> kernel.spreadToSubsets(output, 0, 512, i % 2 == 0 ? 64 : 1 << (i / 2 % 8)),
        (kernel, i) -> copyMatching(kernel, i, 0),
        (kernel, i) -> copyMatching(kernel, i, 1),
        (kernel, i) ->
            output[0] =
                kernel.findRefuter(
                    new long[][] {sets, sets},
                    0,
                    countSets(i),
                    createSet(i, i % 2 == 0 ? -1 : sets[i]),
                    createSet(i, 1)),
        (kernel, i) ->
            output[0] = kernel.removeRefuted(sets, sets, 0, countSets(i), 1, 1L << (i % 2)),
        (kernel, i) -> kernel.retainRefuters(target, 0, countSets(i), 1, createSet(i, 2), 0));
  }

  private static int countRows(int index) {
    return index % 2 == 0 ? RECORD_COUNT : 2 + index / 2;
  }

  private static int countSets(int index) {
    return index % 4 == 3 ? index / 2 : SET_COUNT;
  }

  /** Returns a set with {@code word} in each of its words, of which a few indexes have two. */
  private static long[] createSet(int index, long word) {
    return index % 16 == 7 ? new long[] {word, word} : new long[] {word};
  }

  private void copyMatching(SearchKernel kernel, int index, int rowArrayCount) {
    long[] path = createSet(index, 2);
    long[][] source = new long[path.length + rowArrayCount][];
    Arrays.fill(source, sets);
    SetFilter filter = new SetFilter(path, path, createSet(index, 1), SetBuffer.KEY_SET);
    output[0] = kernel.copyMatching(source, 0, countSets(index), filter, target, 0);
  }

  private ObjIntConsumer<SearchKernel> createComparison(int blockCount) {
    int wordCount = blockCount * SearchKernel.BLOCK_WORD_COUNT;
    long[] records = new long[RECORD_COUNT + wordCount];
    int[] codeBits = new int[wordCount];
    Arrays.fill(codeBits, Long.SIZE);
    RecordLayout layout = RecordLayout.create(0, new int[wordCount], codeBits);
    long columns = RecordLayout.createMask(wordCount);
    FieldMasks aligned = FieldMasks.create(layout, 0, columns, columns, /* aligned= */ true);
    FieldMasks packed = FieldMasks.create(layout, 0, columns, columns, /* aligned= */ false);
    return (kernel, i) -> {
      FieldMasks masks = i % 4 == 1 ? packed : aligned;
      kernel.comparePairs(records, pairs, 0, countSets(i), masks, output);
      kernel.removeDiffering(records, pairs, 0, countSets(i), masks, output);
    };
  }

  private ObjIntConsumer<SearchKernel> createFilling() {
    BitPlanes planes = new BitPlanes();
    planes.words = output;
    char[] rowPlanes = new char[BitPlanes.TILE_SIZE];
    return (kernel, i) ->
        kernel.fillPlanes(
            planes,
            rowPlanes,
            0,
            BitPlanes.TILE_SIZE - i % 2 * i * BitPlanes.TILE_WORD_COUNT,
            0,
            BitPlanes.MIN_SLOT_BITS + i % 2 * (i % 7));
  }

  ObjIntConsumer<SearchKernel> createScoring() {
    BitPlanes planes = new BitPlanes();
    planes.blockPlanes = new char[4 * planes.additionLength];
    planes.additionEnd = 2 * planes.additionLength;
    return (kernel, i) -> {
      planes.ruleEnd = planes.additionEnd + (i % 4 == 1 ? 0 : 2 * planes.ruleLength);
      planes.inputEnd = planes.ruleEnd + (i % 4 == 3 ? 0 : 2 * BitPlanes.BLOCK_SIZE);
      kernel.scorePairs(planes, 0, SCORED_ROW_COUNT, 1, 0, BitPlanes.TILE_WORD_COUNT, output);
    };
  }
}
