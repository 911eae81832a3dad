package dev.keymine.engine.shuffle.worker;

/**
 * Records of one stream, sorted by range.
 *
 * @param offsets where each range starts in {@code data}, and then the end of the last one
 * @param gapBytes the unused bytes at the end of each range
 */
public record SortedRun(byte[] data, int[] offsets, int gapBytes) {}
