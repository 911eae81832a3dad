package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;

/** The loops without vector instructions. */
public class ScalarKernel implements SearchKernel {
  /** The distance in {@link BitPlanes#blockPlanes} from one addition or rule to the next. */
  static final int STEP_LENGTH = ScoreFilter.STEP_SIZE * BitPlanes.BLOCK_SIZE;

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
    removeDiffering(records, rows, start, end, masks, sets);
  }

  @Override
  public void removeDiffering(
      long[] records, long[] rows, int start, int end, FieldMasks masks, long[] sets) {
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

  /** Returns the offset of the plane of input {@code index} of the step at {@code position}. */
  static int findPlane(char[] blockPlanes, int position, int index) {
    return blockPlanes[position + index * BitPlanes.BLOCK_SIZE] * BitPlanes.TILE_WORD_COUNT;
  }

  /** Adds the weights to a bit-sliced counter of five bits, which overflows at the threshold. */
  private static long scoreWord(BitPlanes planes, int row, int w, long initialCount) {
    long[] words = planes.words;
    char[] indexes = planes.blockPlanes;
    long ones = -(initialCount & 1);
    long twos = -(initialCount >> 1 & 1);
    long fours = -(initialCount >> 2 & 1);
    long eights = -(initialCount >> 3 & 1);
    long sixteens = -(initialCount >> 4 & 1);
    long passing = -(initialCount >> 5);
    int input = row % BitPlanes.BLOCK_SIZE;
    for (; input < planes.additionEnd; input += STEP_LENGTH) {
      long first = words[findPlane(indexes, input, 0) + w];
      long second = words[findPlane(indexes, input, 1) + w];
      long two = words[findPlane(indexes, input, 2) + w];
      long four = words[findPlane(indexes, input, 3) + w];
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
    for (; input < planes.ruleEnd; input += STEP_LENGTH) {
      passing |=
          words[findPlane(indexes, input, 0) + w]
              & words[findPlane(indexes, input, 1) + w]
              & words[findPlane(indexes, input, 2) + w]
              & ~words[findPlane(indexes, input, 3) + w];
    }
    for (; input < planes.inputEnd; input += BitPlanes.BLOCK_SIZE) {
      passing &= ~words[findPlane(indexes, input, 0) + w];
    }
    return passing & words[BitPlanes.FULL_PLANE * BitPlanes.TILE_WORD_COUNT + w];
  }

  @Override
  public void spreadToSubsets(long[] table, int start, int end, int step) {
    for (int i = start; i < end; i = ((i | 3 * step) + 1) & ~(3 * step)) {
      long both = table[i + 3 * step];
      long second = table[i + 2 * step] | both;
      long first = table[i + step] | both;
      table[i + 2 * step] = second;
      table[i + step] = first;
      table[i] |= first | second;
    }
  }

  @Override
  public int copyMatching(
      long[][] source, int start, int end, SetFilter filter, long[][] target, int targetStart) {
    int count = targetStart;
    if (filter.path.length > 1) {
      for (int i = start; i < end; i++) {
        if (filter.countMatch(source, i) > 0) {
          for (int w = 0; w < source.length; w++) {
            target[w][count] = source[w][i];
          }
          count++;
        }
      }
      return count;
    }
    long[] sets = source[0];
    long[] rows = source[source.length - 1];
    long[] targetSets = target[0];
    long[] targetRows = target[source.length - 1];
    long path = filter.path[0];
    long fixed = filter.fixed[0];
    long rhs = filter.rhs[0];
    for (int i = start; i < end; i++) {
      long set = sets[i];
      targetRows[count] = rows[i];
      targetSets[count] = set;
      count +=
          SetFilter.countMatch(
              (set & fixed) ^ path, rhs & ~set, (set | SetBuffer.KEY_SET) & filter.required);
    }
    return count;
  }

  @Override
  public int findRefuter(long[][] sets, int start, int end, long[] lhs, long[] rhs) {
    long[] firstWords = sets[0];
    long firstLhs = lhs[0];
    for (int i = start; i < end; i++) {
      if ((firstLhs & ~firstWords[i]) == 0) {
        long missing = 0;
        long refuted = rhs[0] & ~firstWords[i];
        for (int w = 1; w < lhs.length; w++) {
          missing |= lhs[w] & ~sets[w][i];
          refuted |= rhs[w] & ~sets[w][i];
        }
        if (missing == 0 && refuted != 0) {
          return i;
        }
      }
    }
    return end;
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
      long[][] refuters, int start, int end, int column, long[] decided, int targetStart) {
    int wordCount = decided.length;
    long[] columnWords = refuters[column >>> 6];
    long[] sets = refuters[0];
    long[] refuted = refuters[wordCount];
    long firstDecided = decided[0];
    int count = targetStart;
    for (int i = start; i < end; i++) {
      long contains = columnWords[i] << ~column >> 63;
      long anyKept = refuted[i] & (firstDecided | contains);
      sets[count] = sets[i];
      refuted[count] = anyKept;
      for (int w = 1; w < wordCount; w++) {
        long kept = refuters[wordCount + w][i] & (decided[w] | contains);
        refuters[w][count] = refuters[w][i];
        refuters[wordCount + w][count] = kept;
        anyKept |= kept;
      }
      count += (int) ((anyKept | -anyKept) >>> 63);
    }
    return count;
  }
}
