package dev.keymine.engine.rule.driver;

import dev.keymine.api.ListingOptions;
import dev.keymine.engine.rule.protocol.Candidate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rows to keep in each violating group. A <i>variant</i> is the rows of a group that
 * satisfy the rule together: those with one RHS, or one row of a key. It reads each group twice,
 * and so holds none in memory.
 */
final class KeepSelector {
  private final ListingOptions listing;
  private final int rhsBytes;
  private final Comparator<Variant> preference;
  private final Iterator<byte[]> leadingRecords;
  private final Iterator<byte[]> trailingRecords;
  private @Nullable GroupRow nextRow;

  /** {@code firstRow} is first in the user's ordering, or else in position. */
  private record Variant(GroupRow firstRow, long rowCount, long minPosition) {}

  /** {@code records} are the sorted {@link GroupRow}s of {@code item}. */
  KeepSelector(Candidate item, ListingOptions listing, Iterable<byte[]> records) {
    this.listing = listing;
    rhsBytes = item.listRhsColumns().length * Long.BYTES;
    Comparator<Variant> criterion =
        listing.keepBy() == null
            ? Comparator.comparingLong(variant -> -variant.rowCount)
            : Comparator.comparing(
                variant -> variant.firstRow.detail(),
                (left, right) ->
                    Arrays.compareUnsigned(
                        left, rhsBytes, left.length, right, rhsBytes, right.length));
    preference =
        Comparator.<Variant>comparingInt(variant -> variant.firstRow.standing())
            .thenComparing(criterion)
            .thenComparingLong(variant -> variant.firstRow.position());
    leadingRecords = records.iterator();
    trailingRecords = records.iterator();
    readNextRow();
  }

  /** Passes on the rows of the listing, and returns how many of them are not kept. */
  long selectRows(Consumer<ListedRow> consumer) {
    long removalCount = 0;
    while (nextRow != null) {
      removalCount += selectGroupRows(nextRow, consumer);
    }
    return removalCount;
  }

  private long selectGroupRows(GroupRow firstRow, Consumer<ListedRow> consumer) {
    Variant best = readVariant(firstRow);
    long rowCount = best.rowCount;
    long otherMinPosition = Long.MAX_VALUE;
    while (nextRow != null && nextRow.groupId() == firstRow.groupId()) {
      Variant variant = readVariant(nextRow);
      rowCount += variant.rowCount;
      boolean isPreferred = preference.compare(variant, best) < 0;
      otherMinPosition = Math.min(otherMinPosition, (isPreferred ? best : variant).minPosition);
      best = isPreferred ? variant : best;
    }
    // The workers may have left the majority out.
    boolean keepsBest = best.firstRow.standing() != GroupRow.MINORITY;
    long groupPosition =
        keepsBest && listing.minorityOnly()
            ? otherMinPosition
            : Math.min(otherMinPosition, best.minPosition);
    for (long i = 0; i < rowCount; i++) {
      GroupRow row = GroupRow.decodeRecord(trailingRecords.next());
      boolean keep = keepsBest && areInOneVariant(row, best.firstRow);
      if (!keep || !listing.minorityOnly()) {
        consumer.accept(new ListedRow(groupPosition, row.position(), keep));
      }
    }
    return keepsBest ? rowCount - best.rowCount : rowCount;
  }

  private Variant readVariant(GroupRow firstRow) {
    long rowCount = 0;
    long minPosition = Long.MAX_VALUE;
    while (nextRow != null && areInOneVariant(nextRow, firstRow)) {
      rowCount++;
      minPosition = Math.min(minPosition, nextRow.position());
      readNextRow();
    }
    return new Variant(firstRow, rowCount, minPosition);
  }

  private boolean areInOneVariant(GroupRow left, GroupRow right) {
    return rhsBytes == 0
        ? left.position() == right.position()
        : left.groupId() == right.groupId()
            && Arrays.equals(left.detail(), 0, rhsBytes, right.detail(), 0, rhsBytes);
  }

  private void readNextRow() {
    nextRow = leadingRecords.hasNext() ? GroupRow.decodeRecord(leadingRecords.next()) : null;
  }
}
