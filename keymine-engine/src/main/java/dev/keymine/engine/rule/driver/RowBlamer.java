package dev.keymine.engine.rule.driver;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which rows are to blame for the violations of several rules. A row outside its group's
 * majority is. In a group without a majority, the rows that also violate more related rules than
 * the others are, since one wrong value explains all of those. Any remaining group is undecided.
 * Every step sorts through disk. Not thread-safe.
 */
final class RowBlamer implements AutoCloseable {
  /** By rule, the rules that share a column with it. */
  private final List<BitSet> relatedRules;

  /** Position, rule, and then a {@link GroupRow}. */
  private final ExternalSorter suspects;

  /** Rule, and then a {@link GroupRow} whose detail ends in its score. */
  private final ExternalSorter tiedRows;

  /** Position, rule, and the position of an undecided group or {@link #BLAMED}. */
  private final ExternalSorter verdicts;

  private static final long BLAMED = -1;

  /** Receives a row, with the rules that it breaks, and those for which it is undecided. */
  interface VerdictConsumer {
    void acceptRow(ListedRow row, BitSet brokenRules, BitSet undecidedRules);
  }

  /** A row of a violating group of one rule. */
  private record Suspect(int rule, GroupRow row) {
    static Suspect decodeRecord(byte[] record, int offset) {
      return new Suspect(
          ByteBuffer.wrap(record).getInt(offset),
          GroupRow.decodeRecord(Arrays.copyOfRange(record, offset + Integer.BYTES, record.length)));
    }

    byte[] encodeRecord() {
      byte[] encoded = row.encodeRecord();
      return ByteBuffer.allocate(Integer.BYTES + encoded.length).putInt(rule).put(encoded).array();
    }

    int getScore() {
      return ByteBuffer.wrap(row.detail()).getInt(row.detail().length - Integer.BYTES);
    }

    boolean sharesGroup(Suspect other) {
      return rule == other.rule && row.groupId() == other.row.groupId();
    }

    /** Returns whether both rows of one group have the same RHS. The rows of a key never do. */
    boolean sharesRhs(Suspect other) {
      int length = row.detail().length - Integer.BYTES;
      return length > 0 && Arrays.equals(row.detail(), 0, length, other.row.detail(), 0, length);
    }
  }

  RowBlamer(List<BitSet> relatedRules, Supplier<ExternalSorter> createSorter) {
    this.relatedRules = relatedRules;
    suspects = createSorter.get();
    tiedRows = createSorter.get();
    verdicts = createSorter.get();
  }

  /** Adds a row that is not in the majority of its violating group of {@code rule}. */
  void addSuspect(int rule, GroupRow row) {
    byte[] encoded = new Suspect(rule, row).encodeRecord();
    suspects.addRecord(
        ByteBuffer.allocate(Long.BYTES + encoded.length)
            .putLong(row.position())
            .put(encoded)
            .array());
  }

  /** Passes on each blamed or undecided row once. Only the undecided ones are kept. */
  void blameRows(VerdictConsumer consumer) {
    forEachRow(suspects, this::scoreRow);
    decideTies();
    forEachRow(verdicts, records -> mergeVerdicts(records, consumer));
  }

  @Override
  public void close() {
    suspects.close();
    tiedRows.close();
    verdicts.close();
  }

  private void scoreRow(List<byte[]> records) {
    List<Suspect> entries =
        records.stream().map(record -> Suspect.decodeRecord(record, Long.BYTES)).toList();
    for (Suspect entry : entries) {
      if (entry.row.standing() == GroupRow.MINORITY) {
        addVerdict(entry, BLAMED);
      } else {
        int score =
            (int)
                entries.stream()
                    .filter(other -> relatedRules.get(entry.rule).get(other.rule))
                    .count();
        byte[] encodedScore = ByteBuffer.allocate(Integer.BYTES).putInt(score).array();
        tiedRows.addRecord(
            new Suspect(entry.rule, entry.row.withSortKey(encodedScore)).encodeRecord());
      }
    }
  }

  /**
   * The rows with one RHS are sorted by score, and have that of their first. Each group is read
   * twice, so that none is in memory.
   */
  private void decideTies() {
    Iterator<byte[]> leading = tiedRows.iterator();
    Iterator<byte[]> trailing = tiedRows.iterator();
    Suspect next = readSuspect(leading);
    while (next != null) {
      Suspect first = next;
      int minScore = Integer.MAX_VALUE;
      long minScoreCount = 0;
      long rowCount = 0;
      long groupPosition = Long.MAX_VALUE;
      for (Suspect previous = null;
          next != null && next.sharesGroup(first);
          next = readSuspect(leading)) {
        if (previous == null || !next.sharesRhs(previous)) {
          minScoreCount = next.getScore() < minScore ? 0 : minScoreCount;
          minScore = Math.min(minScore, next.getScore());
          minScoreCount += next.getScore() == minScore ? 1 : 0;
        }
        previous = next;
        groupPosition = Math.min(groupPosition, next.row.position());
        rowCount++;
      }
      Suspect rhsFirst = null;
      for (long i = 0; i < rowCount; i++) {
        Suspect row = Suspect.decodeRecord(trailing.next(), 0);
        rhsFirst = rhsFirst != null && row.sharesRhs(rhsFirst) ? rhsFirst : row;
        if (rhsFirst.getScore() > minScore) {
          addVerdict(row, BLAMED);
        } else if (minScoreCount > 1) {
          addVerdict(row, groupPosition);
        }
      }
    }
  }

  private static @Nullable Suspect readSuspect(Iterator<byte[]> records) {
    return records.hasNext() ? Suspect.decodeRecord(records.next(), 0) : null;
  }

  private void addVerdict(Suspect suspect, long groupPosition) {
    verdicts.addRecord(
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(suspect.row.position())
            .putInt(suspect.rule)
            .putLong(groupPosition)
            .array());
  }

  private static void mergeVerdicts(List<byte[]> records, VerdictConsumer consumer) {
    long position = ByteBuffer.wrap(records.getFirst()).getLong();
    long firstGroupPosition = position;
    BitSet brokenRules = new BitSet();
    BitSet undecidedRules = new BitSet();
    for (byte[] record : records) {
      ByteBuffer fields = ByteBuffer.wrap(record).position(Long.BYTES);
      int rule = fields.getInt();
      long groupPosition = fields.getLong();
      (groupPosition == BLAMED ? brokenRules : undecidedRules).set(rule);
      firstGroupPosition =
          groupPosition == BLAMED
              ? firstGroupPosition
              : Math.min(firstGroupPosition, groupPosition);
    }
    consumer.acceptRow(
        new ListedRow(firstGroupPosition, position, brokenRules.isEmpty()),
        brokenRules,
        undecidedRules);
  }

  /** Passes on the records of each position, of which there is at most one for each rule. */
  private static void forEachRow(ExternalSorter sorter, Consumer<List<byte[]>> consumer) {
    List<byte[]> records = new ArrayList<>();
    for (byte[] record : sorter) {
      if (!records.isEmpty()
          && !Arrays.equals(record, 0, Long.BYTES, records.getFirst(), 0, Long.BYTES)) {
        consumer.accept(records);
        records.clear();
      }
      records.add(record);
    }
    if (!records.isEmpty()) {
      consumer.accept(records);
    }
  }
}
