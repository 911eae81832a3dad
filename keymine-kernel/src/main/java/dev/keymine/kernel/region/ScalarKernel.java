package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;

/** The loops without vector instructions. */
public class ScalarKernel implements SearchKernel {
  @Override
  public boolean isSupported() {
    return true;
  }

  @Override
  public boolean prefersAlignedRecords() {
    return false;
  }

  @Override
  public void listPairs(
      int[] rows, int partnerStart, int partnerEnd, int start, int end, long[] pairs, int offset) {
    int count = offset;
    for (int partner = partnerStart; partner < partnerEnd; partner++) {
      long first = (long) rows[partner] << 32;
      for (int i = Math.max(start, partner + 1); i < end; i++) {
        pairs[count++] = first | rows[i];
      }
    }
  }

  @Override
  public void comparePairs(
      long[] records, long[] rows, int start, int end, FieldMasks masks, long[] sets) {
    Arrays.fill(sets, start, end, masks.comparedColumns);
    for (int index = 0; index < masks.columns.length; index++) {
      int word = masks.startWord + index;
      long lowBits = masks.lowBits[index];
      long highBits = masks.highBits[index];
      long columns = masks.columns[index];
      for (int i = start; i < end; i++) {
        long difference = records[(int) (rows[i] >>> 32) + word] ^ records[(int) rows[i] + word];
        sets[i] &= ~RecordLayout.findNonZero(difference, lowBits, highBits, columns);
      }
    }
  }

  @Override
  public int retainPairs(
      long[] sets, long[] rows, int start, int end, Filter filter, long required) {
    int count = start;
    for (int i = start; i < end; i++) {
      long set = sets[i];
      sets[count] = set;
      rows[count] = rows[i];
      count += filter.countMatch(set) & -Long.bitCount((set | SetBuffer.KEY_SET) & required) >>> 31;
    }
    return count;
  }

  @Override
  public void uniteDifferences(
      long[] records, int[] rows, int start, int end, int wordCount, long[] differences) {
    for (int w = 0; w < wordCount; w++) {
      long first = records[rows[start] + w];
      long union = 0;
      for (int i = start + 1; i < end; i++) {
        union |= first ^ records[rows[i] + w];
      }
      differences[w] = union;
    }
  }

  @Override
  public void scorePairs(
      BitPlanes planes,
      int start,
      int end,
      int threshold,
      int firstWord,
      int endWord,
      long[] masks) {
    for (int row = start; row < end; row++) {
      for (int w = firstWord; w < endWord; w++) {
        masks[row % Long.SIZE * BitPlanes.TILE_WORD_COUNT + w] =
            scoreWord(planes, row, w, ScoreFilter.MAX_THRESHOLD - threshold);
      }
    }
  }

  /** Adds the weights to a bit-sliced counter of five bits, which overflows at the threshold. */
  private static long scoreWord(BitPlanes planes, int row, int w, long initialCount) {
    long[] words = planes.words;
    long ones = -(initialCount & 1);
    long twos = -(initialCount >> 1 & 1);
    long fours = -(initialCount >> 2 & 1);
    long eights = -(initialCount >> 3 & 1);
    long sixteens = -(initialCount >> 4 & 1);
    long passing = -(initialCount >> 5);
    int input = 0;
    for (; input < planes.additionEnd; input += ScoreFilter.STEP_SIZE) {
      long first = words[planes.findPlane(input, row) + w];
      long second = words[planes.findPlane(input + 1, row) + w];
      long two = words[planes.findPlane(input + 2, row) + w];
      long four = words[planes.findPlane(input + 3, row) + w];
      long carry = (first & second) | ((first ^ second) & ones);
      ones ^= first ^ second;
      long odd = carry ^ two;
      carry = (carry & two) | (odd & twos);
      twos ^= odd;
      odd = carry ^ four;
      carry = (carry & four) | (odd & fours);
      fours ^= odd;
      passing |= carry & eights & sixteens;
      sixteens ^= carry & eights;
      eights ^= carry;
    }
    for (; input < planes.ruleEnd; input += ScoreFilter.STEP_SIZE) {
      passing |=
          words[planes.findPlane(input, row) + w]
              & words[planes.findPlane(input + 1, row) + w]
              & words[planes.findPlane(input + 2, row) + w]
              & ~words[planes.findPlane(input + 3, row) + w];
    }
    for (; input < planes.inputEnd; input++) {
      passing &= ~words[planes.findPlane(input, row) + w];
    }
    return passing & words[BitPlanes.FULL_PLANE * BitPlanes.TILE_WORD_COUNT + w];
  }

  @Override
  public int copyMatching(
      long[][] source, int start, int end, Filter filter, long[][] target, int targetStart) {
    long[] sets = source[0];
    long[] rows = source[source.length - 1];
    long[] targetSets = target[0];
    long[] targetRows = target[source.length - 1];
    int count = targetStart;
    for (int i = start; i < end; i++) {
      long set = sets[i];
      targetRows[count] = rows[i];
      targetSets[count] = set;
      count += filter.countMatch(set);
    }
    return count;
  }

  @Override
  public int findRefuter(long[] sets, int start, int end, long lhs, long rhs) {
    int i = start;
    while (i < end && ((lhs & ~sets[i]) != 0 || (rhs & ~sets[i]) == 0)) {
      i++;
    }
    return i;
  }

  @Override
  public long removeRefuted(long[] sets, long[] refuted, int start, int end, int column, long rhs) {
    long remaining = rhs;
    for (int i = start; i < end && remaining != 0; i++) {
      remaining &= ~(refuted[i] & (sets[i] << ~column >> 63));
    }
    return remaining;
  }

  @Override
  public int retainRefuters(
      long[] sets, long[] refuted, int start, int end, int column, long closure, int targetStart) {
    int count = targetStart;
    for (int i = start; i < end; i++) {
      long set = sets[i];
      long kept = refuted[i] & (closure | set << ~column >> 63);
      sets[count] = set;
      refuted[count] = kept;
      count += (int) ((kept | -kept) >>> 63);
    }
    return count;
  }
}
