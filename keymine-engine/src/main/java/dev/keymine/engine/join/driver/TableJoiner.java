package dev.keymine.engine.join.driver;

import dev.keymine.api.Rule;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
import dev.keymine.api.result.JoinReport;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.engine.join.protocol.CountJoins;
import dev.keymine.engine.join.protocol.FindValueRows;
import dev.keymine.engine.join.protocol.JoinCounts;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.join.protocol.ListOrphans;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.engine.shuffle.driver.LoadedTask;
import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.storage.spi.Snapshot;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Joins the job's table with the tables that rules with {@link Rule#references} name. */
public record TableJoiner(ClusterSession session, JobSnapshots snapshots) {
  /** The bytes of a value in a worker's table, beside its own. */
  private static final int VALUE_OVERHEAD_BYTES = 48;

  private static final long MAX_BATCH_BYTES = 256 << 20;

  /** The counts of one rule, and of the rows that its {@code where} selects. */
  public record Outcome(JoinCounts counts, long selectedRowCount) {}

  /** The orphans among the {@code selectedRowCount} rows that a rule's condition selects. */
  public record OrphanCounts(long orphanRowCount, long selectedRowCount) {}

  /** Orphan values in a scratch file. */
  private record TaskOrphans(List<Page> pages, long rowCount) {}

  private record Page(long offset, int valueCount, int lengthBytes, int dataBytes) {}

  public JoinReport describeJoin(Rule rule) {
    JoinCounts counts = joinTables(List.of(rule)).getFirst().counts;
    TableReference reference = Objects.requireNonNull(rule.references());
    JoinKey key = createOwnKey(rule);
    return new JoinReport(
        describeSide(snapshots.own(), rule.lhs(), key, counts.left(), counts.right()),
        describeSide(
            snapshots.getSnapshot(reference.snapshot()),
            reference.columns(),
            key,
            counts.right(),
            counts.left()),
        new BigInteger(counts.resultRowCount()),
        describeValues(key, counts.heaviestValues()));
  }

  /** Joins by all {@code rules} in one pass over the files. */
  public List<Outcome> joinTables(List<Rule> rules) {
    ValueShuffle shuffle = createShuffle(rules);
    List<JoinCounts> joins =
        shuffle
            .reduceValues(
                values -> new CountJoins(session.tag, values),
                CountJoins.Reply.createEmpty(rules.size()),
                CountJoins.Reply::merge)
            .joins();
    List<Outcome> outcomes = new ArrayList<>();
    for (JoinCounts counts : joins) {
      int key = 2 * outcomes.size();
      shuffle.checkRowCount(key, counts.left().matchedRowCount() + counts.left().orphanRowCount());
      shuffle.checkRowCount(
          key + 1, counts.right().matchedRowCount() + counts.right().orphanRowCount());
      outcomes.add(new Outcome(counts, shuffle.countSelectedRows(key)));
    }
    return outcomes;
  }

  /**
   * Passes the orphan rows of {@code rule} to {@code consumer}, in any order, and returns their
   * counts. It may omit rows that {@code rowLimit} orphans precede in their shard.
   *
   * @param checkCount is given their number before any row is looked for, and may throw
   */
  public OrphanCounts findOrphans(
      Rule rule,
      long rowLimit,
      long memoryBytes,
      LongConsumer checkCount,
      Consumer<FindRows.RowId> consumer) {
    try (ScratchFile file = new ScratchFile(session.context.disk())) {
      ValueShuffle shuffle = createShuffle(List.of(rule));
      Queue<Page> pages = new ArrayDeque<>();
      AtomicLong orphanCount = new AtomicLong();
      // Each reducer can have two tasks, and so two replies in flight.
      long replyBytes =
          Math.min(MAX_BATCH_BYTES, memoryBytes) / (2L * session.workers.listReducerIds().size())
              + 1;
      shuffle.shuffleValues(
          () -> Integer.MAX_VALUE,
          task -> fetchOrphans(shuffle, task, replyBytes, file),
          orphans -> {
            pages.addAll(orphans.pages);
            orphanCount.addAndGet(orphans.rowCount);
          });
      checkCount.accept(orphanCount.get());

      // Each batch costs a pass over the files, and is a hash table on every worker.
      long batchBytes =
          Math.min(
              Math.min(MAX_BATCH_BYTES, memoryBytes),
              session.workers.getMinMemoryBudget().getBytes(Use.ORPHAN_TABLE));
      ValueBuffer batch = new ValueBuffer(0, 0);
      for (Page page = pages.poll(); page != null; page = pages.poll()) {
        batch.appendAll(
            new PackedValues(
                page.valueCount,
                file.readBytes(page.offset, page.lengthBytes),
                file.readBytes(page.offset + page.lengthBytes, page.dataBytes)));
        if (pages.isEmpty()
            || batch.getDataBytes() + (long) VALUE_OVERHEAD_BYTES * batch.getCount()
                >= batchBytes) {
          findRows(rule, batch, rowLimit, consumer);
          batch.clear();
          session.statistics.addCount("orphan_batches", 1);
        }
      }
      return new OrphanCounts(orphanCount.get(), shuffle.countSelectedRows(0));
    }
  }

  /** Returns the first row of each shard that has {@code value} in the columns of {@code rule}. */
  public List<FindRows.RowId> findFirstRows(Rule rule, JoinCounts.Value value) {
    ValueBuffer values = new ValueBuffer(1, 0);
    int length = value.bytes().length;
    values.append(Arrays.copyOf(value.bytes(), length + Words.PADDING_BYTES), 0, length);
    List<FindRows.RowId> rows = new ArrayList<>();
    findRows(rule, values, 1, rows::add);
    return rows;
  }

  /** Writes the orphan values of one task to {@code file}. Thread-safe. */
  private TaskOrphans fetchOrphans(
      ValueShuffle shuffle, LoadedTask task, long replyBytes, ScratchFile file) {
    List<Page> pages = new ArrayList<>();
    long rowCount = 0;
    for (int partition = 0; partition >= 0; ) {
      ListOrphans.Reply reply =
          session.client.call(
              task.workerId(),
              new ListOrphans(session.tag, shuffle.getValues(task), partition, replyBytes));
      reply.pages().forEach(values -> pages.add(writePage(values, file)));
      rowCount += reply.rowCount();
      partition = reply.nextPartition();
      session.statistics.addCount("later_orphan_pages", partition >= 0 ? 1 : 0);
    }
    return new TaskOrphans(pages, rowCount);
  }

  private static Page writePage(PackedValues values, ScratchFile file) {
    byte[] bytes = Arrays.copyOf(values.lengths(), values.lengths().length + values.data().length);
    System.arraycopy(values.data(), 0, bytes, values.lengths().length, values.data().length);
    long offset = file.appendBytes(bytes);
    return new Page(offset, values.count(), values.lengths().length, values.data().length);
  }

  private void findRows(
      Rule rule, ValueBuffer values, long rowLimit, Consumer<FindRows.RowId> consumer) {
    PackedValues packed = values.pack();
    for (FindValueRows.Reply reply :
        new ValueShuffle(session, List.of(snapshots.own()), List.of(createOwnKey(rule)))
            .callFileHolders(scan -> new FindValueRows(session.tag, scan, packed, rowLimit))) {
      for (FindValueRows.RowRange range : reply.ranges()) {
        long rowIndex = range.firstRowIndex();
        for (ByteCursor gaps = new ByteCursor(range.gaps(), 0);
            gaps.position < gaps.data.length; ) {
          rowIndex += gaps.readVarint();
          consumer.accept(new FindRows.RowId(range.shardIndex(), rowIndex));
        }
      }
    }
  }

  private JoinKey createOwnKey(Rule rule) {
    return new JoinKey(
        0,
        JobSnapshots.findColumns(snapshots.own(), rule.lhs()),
        Objects.requireNonNull(rule.references()).findDomains(rule.lhs(), snapshots),
        rule.settings().where(),
        JoinKey.InvalidText.CHECK);
  }

  private ValueShuffle createShuffle(List<Rule> rules) {
    List<Snapshot> tables = snapshots.listSnapshots();
    List<JoinKey> keys = new ArrayList<>();
    for (Rule rule : rules) {
      TableReference reference = Objects.requireNonNull(rule.references());
      Snapshot other = snapshots.getSnapshot(reference.snapshot());
      keys.add(createOwnKey(rule));
      keys.add(
          new JoinKey(
              tables.indexOf(other),
              JobSnapshots.findColumns(other, reference.columns()),
              keys.getLast().domains(),
              null,
              JoinKey.InvalidText.CHECK));
    }
    return new ValueShuffle(session, tables, keys);
  }

  private static JoinReport.Side describeSide(
      Snapshot snapshot,
      List<String> columns,
      JoinKey key,
      JoinCounts.Side side,
      JoinCounts.Side other) {
    return new JoinReport.Side(
        snapshot.name(),
        columns,
        snapshot.countRows(),
        side.matchedRowCount(),
        side.orphanRowCount(),
        snapshot.countRows() - side.matchedRowCount() - side.orphanRowCount(),
        side.matchedValueCount(),
        side.orphanValueCount(),
        other.maxMatchedRowCount(),
        describeValues(key, side.heaviestOrphans()));
  }

  private static List<JoinReport.Value> describeValues(JoinKey key, List<JoinCounts.Value> values) {
    return values.stream()
        .map(value ->
            new JoinReport.Value(
                key.formatValue(value.bytes()), value.leftRowCount(), value.rightRowCount()))
        .toList();
  }
}
