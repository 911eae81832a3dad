package dev.keymine.engine.encoding.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.store.BackgroundWriter;
import dev.keymine.engine.encoding.store.BlockCache;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.FileTrailer;
import dev.keymine.engine.encoding.values.PackedValues;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The finished dictionary partitions and templates of a worker, in files. With them a lost shard
 * gets the same codes again. They only save time, so they are the first files to be evicted.
 */
public final class SavedDictionaries implements AutoCloseable {
  public static final String SUFFIX = ".dictionary";

  private final BlockCache blockCache;
  private final BackgroundWriter writer = new BackgroundWriter();

  // The oldest entry is first.
  @GuardedBy("this")
  private final Map<Key, Entry> entries = new LinkedHashMap<>();

  @GuardedBy("this")
  private boolean closed;

  /**
   * The content of a partition.
   *
   * @param values in the order of their indexes
   * @param bounds for templates, the alternating minimum and maximum numbers
   */
  record Partition(PackedValues values, long[] bounds) {}

  private record Key(ColumnVersion version, int passIndex) {}

  /** A file with two {@code blocks} for each partition: the bounds and lengths, and the bytes. */
  private record Entry(
      String snapshotId, SavedDictionary dictionary, BlockStore.Block[] blocks, BlockStore store) {
    void writeMetadata(DataOutputStream output) throws IOException {
      output.writeUTF(snapshotId);
      output.writeInt(dictionary.version().columnIndex());
      output.writeUTF(dictionary.version().runId());
      DictionaryPass pass = dictionary.pass();
      output.writeBoolean(pass != null);
      if (pass != null) {
        pass.writeTo(output);
      }
      FileTrailer.writeInts(output, dictionary.partitionIndexes());
      FileTrailer.writeBlocks(output, blocks);
    }

    static Entry readMetadata(DataInputStream input, BlockStore store) throws IOException {
      return new Entry(
          input.readUTF(),
          new SavedDictionary(
              new ColumnVersion(input.readInt(), input.readUTF()),
              input.readBoolean() ? DictionaryPass.readFrom(input) : null,
              FileTrailer.readInts(input)),
          FileTrailer.readBlocks(input),
          store);
    }
  }

  public SavedDictionaries(BlockCache blockCache) {
    this.blockCache = blockCache;
  }

  /** Loads a file of an earlier process, or deletes it if it is invalid. */
  public void recoverFile(BlockStore store) {
    try {
      addEntry(FileTrailer.readFrom(store.getFile(), input -> Entry.readMetadata(input, store)));
      store.getFile().releaseHandle();
    } catch (KeymineException e) {
      store.delete();
    }
  }

  /** Saves the partitions of {@code dictionary}, unless the disk is full. */
  void saveDictionary(
      String snapshotId, SavedDictionary dictionary, IntFunction<Partition> getPartition) {
    DictionaryPass pass = dictionary.pass();
    BlockStore store =
        blockCache.createPersistentStore(
            pass == null ? 0 : pass.expectedValueBytes() * dictionary.partitionIndexes().length);
    try {
      int[] partitionIndexes = dictionary.partitionIndexes();
      BlockStore.Block[] blocks = new BlockStore.Block[2 * partitionIndexes.length];
      for (int i = 0; i < partitionIndexes.length; i++) {
        Partition partition = getPartition.apply(partitionIndexes[i]);
        blocks[2 * i] = store.appendUncached(packHead(partition));
        blocks[2 * i + 1] = store.appendUncached(partition.values().data());
      }
      Entry entry = new Entry(snapshotId, dictionary, blocks, store);
      writer.submitWrite(
          store,
          () -> {
            store.flushBlocks(List.of(blocks));
            FileTrailer.appendTo(store.getFile(), entry::writeMetadata);
            store.getFile().publishFile(SUFFIX);
            store.evictBlocks(Long.MAX_VALUE);
          });
      addEntry(entry);
    } catch (RuntimeException | Error e) {
      store.delete();
      if (KeymineException.from(e).getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
    }
  }

  private static byte[] packHead(Partition partition) {
    byte[] lengths = partition.values().lengths();
    ByteBuffer head =
        ByteBuffer.allocate(
            2 * Integer.BYTES + Long.BYTES * partition.bounds().length + lengths.length);
    head.putInt(partition.values().count()).putInt(partition.bounds().length);
    for (long bound : partition.bounds()) {
      head.putLong(bound);
    }
    return head.put(lengths).array();
  }

  private synchronized void addEntry(Entry entry) {
    DictionaryPass pass = entry.dictionary.pass();
    Key key = new Key(entry.dictionary.version(), pass == null ? 0 : pass.passIndex());
    if (closed || entries.putIfAbsent(key, entry) != null) {
      entry.store.delete();
    }
  }

  public synchronized List<SavedDictionary> listDictionaries(String snapshotId) {
    List<SavedDictionary> dictionaries = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (entry.snapshotId.equals(snapshotId)) {
        dictionaries.add(entry.dictionary);
      }
    }
    return dictionaries;
  }

  /**
   * Reads a partition, or throws {@code STATE_LOST}. A damaged file drops the snapshot's other
   * files too, since each damaged one would end another run.
   */
  Partition readPartition(ColumnVersion version, int passIndex, int partitionIndex) {
    Entry entry;
    synchronized (this) {
      entry = entries.get(new Key(version, passIndex));
    }
    int index =
        entry == null
            ? -1
            : Arrays.binarySearch(entry.dictionary.partitionIndexes(), partitionIndex);
    if (entry == null || index < 0) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "This worker has not saved partitionIndex=%d of %s".formatted(partitionIndex, version));
    }
    try {
      ByteBuffer head = ByteBuffer.wrap(entry.store.readOnce(entry.blocks[2 * index]));
      int valueCount = head.getInt();
      long[] bounds = new long[head.getInt()];
      Arrays.setAll(bounds, _ -> head.getLong());
      byte[] lengths = Arrays.copyOfRange(head.array(), head.position(), head.limit());
      byte[] data = entry.store.readOnce(entry.blocks[2 * index + 1]);
      return new Partition(new PackedValues(valueCount, lengths, data), bounds);
    } catch (KeymineException e) {
      dropSnapshot(entry.snapshotId);
      throw e;
    } finally {
      entry.store.getFile().releaseHandle();
    }
  }

  public synchronized List<String> listSnapshotIds() {
    return entries.values().stream().map(Entry::snapshotId).toList();
  }

  public synchronized void dropSnapshot(String snapshotId) {
    for (Iterator<Entry> remaining = entries.values().iterator(); remaining.hasNext(); ) {
      Entry entry = remaining.next();
      if (entry.snapshotId.equals(snapshotId)) {
        remaining.remove();
        entry.store.delete();
      }
    }
  }

  /** Removes the oldest file, and returns whether there was one. */
  public synchronized boolean evictOne() {
    Iterator<Entry> remaining = entries.values().iterator();
    if (!remaining.hasNext()) {
      return false;
    }
    remaining.next().store.delete();
    remaining.remove();
    return true;
  }

  @Override
  public void close() {
    writer.awaitAllWrites();
    synchronized (this) {
      closed = true;
      entries.values().forEach(entry -> entry.store.close());
      entries.clear();
    }
  }
}
