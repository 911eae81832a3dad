package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;

/** The loops without vector instructions. */
public class ScalarKernel implements SearchKernel {
  /** The distance in {@link BitPlanes#blockPlanes} from one input of a row to the next. */
  static final int INPUT_LENGTH = BitPlanes.BLOCK_SIZE;

  /** The records that are read word by word, which must stay in the first-level cache. */
  private static final int CACHED_ROW_COUNT = 256;

  @Override
  public boolean isSupported() {
    return true;
  }

  @Override
  public boolean prefersAlignedRecords() {
    return false;
  }

  @Override
  public int findFirstBlock(long[] array) {
    return 0;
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
    Arrays.fill(differences, 0, wordCount, 0);
    for (int block = start + 1; block < end; block += CACHED_ROW_COUNT) {
      int blockEnd = Math.min(end, block + CACHED_ROW_COUNT);
      for (int w = 0; w < wordCount; w++) {
        long first = records[rows[start] + w];
        long union = 0;
        for (int i = block; i < blockEnd; i++) {
          union |= first ^ records[rows[i] + w];
        }
        differences[w] |= union;
      }
    }
  }

  @Override
  public void fillPlanes(
      BitPlanes planes, char[] rowPlanes, int start, int count, int firstPlane, int slotBits) {
    long[] words = planes.words;
    Arrays.fill(words, firstPlane, firstPlane + (BitPlanes.TILE_WORD_COUNT << slotBits), 0);
    for (int i = 0; i < count; i++) {
      words[rowPlanes[start + i] + (i >>> 6)] |= 1L << i;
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
        long mask = scoreWord(planes, row, w, ScoreFilter.MAX_THRESHOLD - threshold);
        int index = row * BitPlanes.TILE_WORD_COUNT + w;
        masks[index] = mask;
        masks[BitPlanes.MASK_COUNT + (index >>> 6)] |= (mask | -mask) >>> 63 << index;
      }
    }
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
    int input = row;
    for (; input < planes.additionEnd; input += planes.additionLength) {
      long first = words[indexes[input] + w];
      long second = words[indexes[input + INPUT_LENGTH] + w];
      long odd = first ^ second;
      long firstCarry = (first & second) | (odd & ones);
      ones = ones ^ odd;

      first = words[indexes[input + 2 * INPUT_LENGTH] + w];
      second = words[indexes[input + 3 * INPUT_LENGTH] + w];
      odd = first ^ second;
      long secondCarry = (first & second) | (odd & ones);
      ones = ones ^ odd;

      odd = firstCarry ^ secondCarry;
      firstCarry = (firstCarry & secondCarry) | (odd & twos);
      twos = twos ^ odd;

      first = words[indexes[input + 4 * INPUT_LENGTH] + w];
      second = words[indexes[input + 5 * INPUT_LENGTH] + w];
      odd = first ^ second;
      secondCarry = (first & second) | (odd & twos);
      twos = twos ^ odd;

      odd = firstCarry ^ secondCarry;
      firstCarry = (firstCarry & secondCarry) | (odd & fours);
      fours = fours ^ odd;

      first = words[indexes[input + 6 * INPUT_LENGTH] + w];
      second = words[indexes[input + 7 * INPUT_LENGTH] + w];
      odd = first ^ second;
      secondCarry = (first & second) | (odd & twos);
      twos = twos ^ odd;

      first = words[indexes[input + 8 * INPUT_LENGTH] + w];
      odd = first ^ secondCarry;
      secondCarry = (first & secondCarry) | (odd & fours);
      fours = fours ^ odd;

      odd = firstCarry ^ secondCarry;
      firstCarry = (firstCarry & secondCarry) | (odd & eights);
      eights = eights ^ odd;

      passing |= firstCarry & sixteens;
      sixteens |= firstCarry;
    }
    for (; input < planes.ruleEnd; input += planes.ruleLength) {
      passing |=
          words[indexes[input] + w]
              & words[indexes[input + INPUT_LENGTH] + w]
              & words[indexes[input + 2 * INPUT_LENGTH] + w]
              & ~words[indexes[input + 3 * INPUT_LENGTH] + w];
    }
    for (; input < planes.inputEnd; input += planes.exclusionLength) {
      passing &= ~words[indexes[input] + w];
    }
    return passing & words[planes.fullPlane + w];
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
