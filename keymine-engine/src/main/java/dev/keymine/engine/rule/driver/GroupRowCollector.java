package dev.keymine.engine.rule.driver;

import dev.keymine.api.ListingOptions;
import dev.keymine.common.BigEndian;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations.Group;
import dev.keymine.engine.rule.protocol.FindGroupRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fetches the positions of the rows of some violating groups, in pages that fit {@code
 * memoryBytes}.
 */
final class GroupRowCollector {
  /** A page is in the reply, in its encoded form, and in the builder of the driver's own worker. */
  private static final int PAGE_COPY_COUNT = 3;

  private static final int MAX_REPLY_BYTES = 32 << 20;

  private static final int GROUP_OVERHEAD_BYTES = 112;

  private final ClusterSession session;
  private final Candidate item;
  private final ListingOptions listing;
  private final long memoryBytes;
  private final RowOrder order;
  private long firstGroupId;

  GroupRowCollector(
      ClusterSession session, Candidate item, ListingOptions listing, long memoryBytes) {
    this.session = session;
    this.item = item;
    this.listing = listing;
    this.memoryBytes = memoryBytes;
    order = new RowOrder(session.snapshot);
  }

  /** Returns how many groups of {@code item} fit {@code memoryBytes}. */
  static long computeGroupCapacity(Candidate item, long memoryBytes) {
    return Math.max(
        1, memoryBytes / (GROUP_OVERHEAD_BYTES + 2L * Long.BYTES * item.listColumns().length));
  }

  /**
   * Passes on the rows of {@code groups}, less some that the listing neither shows nor needs to
   * choose the rows to keep.
   */
  void collectRows(List<Group> groups, Consumer<GroupRow> consumer) {
    FindGroupRows.Groups requested = describeGroups(groups);
    long[] nextRowIndexes = new long[session.snapshot.shards().size()];
    int activeCount = groups.isEmpty() ? 0 : session.placement.getSplitsByWorker().size();
    while (activeCount > 0) {
      long replyBytes = Math.min(MAX_REPLY_BYTES, memoryBytes / PAGE_COPY_COUNT / activeCount);
      int rowLimit = (int) Math.max(1, replyBytes / Long.BYTES / requested.getRowLength());
      List<FindGroupRows.Reply> replies =
          session.stages.queryTable(shardIndexes ->
              new FindGroupRows(
                  session.tag,
                  session.table.getDataId(),
                  shardIndexes,
                  Arrays.stream(shardIndexes).mapToLong(i -> nextRowIndexes[i]).toArray(),
                  requested,
                  rowLimit));
      activeCount = 0;
      for (FindGroupRows.Reply reply : replies) {
        for (int offset = 0; offset < reply.rows().length; offset += requested.getRowLength()) {
          consumer.accept(createRow(requested, reply.rows(), offset));
        }
        for (int i = 0; i < reply.shardIndexes().length; i++) {
          nextRowIndexes[reply.shardIndexes()[i]] = reply.nextRowIndexes()[i];
        }
        activeCount +=
            Arrays.stream(reply.nextRowIndexes())
                    .allMatch(next -> next == FindGroupRows.END_OF_SHARD)
                ? 0
                : 1;
      }
      session.statistics.addCount("later_row_pages", Math.min(activeCount, 1));
    }
    firstGroupId += groups.size();
  }

  private FindGroupRows.Groups describeGroups(List<Group> groups) {
    long[][] lhsCodes = new long[item.lhs().length][];
    Arrays.setAll(lhsCodes, i -> groups.stream().mapToLong(group -> group.lhsCodes()[i]).toArray());
    long[][] majorityCodes = new long[item.listRhsColumns().length][];
    // With at most half of the rows, the most frequent RHS may tie with one that comes first.
    Arrays.setAll(
        majorityCodes,
        i ->
            groups.stream()
                .mapToLong(group ->
                    listing.keepBy() == null && 2 * group.keptRowCount() > group.rowCount()
                        ? group.keptRhsCodes()[i]
                        : FindGroupRows.NO_MAJORITY)
                .toArray());
    // One more than the limit, since a key's first row may be left out.
    long shardRowLimit =
        listing.keepBy() == null && listing.rowLimit() > 0
            ? listing.rowLimit() + 1
            : Long.MAX_VALUE;
    return new FindGroupRows.Groups(
        item, groups.size(), lhsCodes, majorityCodes, listing.minorityOnly(), shardRowLimit);
  }

  private GroupRow createRow(FindGroupRows.Groups groups, long[] rows, int offset) {
    int groupIndex = (int) rows[offset + 2];
    byte standing =
        groups.isInMajority(rows, offset)
            ? GroupRow.MAJORITY
            : groups.hasMajority(groupIndex) || listing.listsNulls()
                ? GroupRow.MINORITY
                : GroupRow.UNDECIDED;
    byte[] rhsCodes = new byte[groups.majorityCodes().length * Long.BYTES];
    for (int i = 0; i < groups.majorityCodes().length; i++) {
      BigEndian.setLong(
          rhsCodes, i * Long.BYTES, rows[offset + FindGroupRows.ROW_HEADER_LENGTH + i]);
    }
    return new GroupRow(
        firstGroupId + groupIndex,
        standing,
        rhsCodes,
        order.getPosition((int) rows[offset], rows[offset + 1]));
  }
}
