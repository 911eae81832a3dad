package dev.keymine.storage.parquet;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Walks the page headers of one column chunk, and assigns its pages to splits.
 *
 * <p>It uses Hardwood's page decoder directly. Hardwood's public readers decode on their own
 * threads and prefetch, which would bypass the fair scheduler and the memory budget.
 */
final class PageCursor {
  private static final int INITIAL_HEADER_BYTES = 256;

  /** Held strongly, because the level is lost if the logger is collected. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private final VerifiedFile file;
  private final ColumnSchema column;
  private final ColumnMetaData metadata;
  private final String description;
  private long offset;
  private long unreadRowCount;
  private @Nullable LazyValue<Dictionary> dictionary;
  private @Nullable PageSlice remainder;

  /**
   * The rows of a page that belong to one split.
   *
   * @param unconsumedRowCount the rows of the whole page that no split has converted yet
   */
  record PageSlice(
      LazyValue<Page> page, AtomicInteger unconsumedRowCount, int start, int rowCount) {
    void markConsumed() {
      if (unconsumedRowCount.addAndGet(-rowCount) <= 0) {
        page.discardValue();
      }
    }
  }

  PageCursor(VerifiedFile file, ColumnSchema column, ColumnChunk chunk, long rowCount) {
    this.file = file;
    this.column = column;
    metadata = chunk.metaData();
    description = "column '" + column.name() + "'";
    offset = chunk.chunkStartOffset();
    unreadRowCount = rowCount;
    if (metadata.numValues() != rowCount) {
      throw new IllegalArgumentException(
          "%s has %d values, expected %d".formatted(description, metadata.numValues(), rowCount));
    }
  }

  List<PageSlice> takeRows(int rowCount) {
    List<PageSlice> slices = new ArrayList<>();
    for (int missingCount = rowCount; missingCount > 0; ) {
      PageSlice next =
          remainder != null ? remainder : file.decodePart(description, this::readDataPage);
      int count = Math.min(missingCount, next.rowCount());
      slices.add(new PageSlice(next.page(), next.unconsumedRowCount(), next.start(), count));
      remainder =
          count == next.rowCount()
              ? null
              : new PageSlice(
                  next.page(),
                  next.unconsumedRowCount(),
                  next.start() + count,
                  next.rowCount() - count);
      missingCount -= count;
    }
    return slices;
  }

  /** Decodes the next page, for a caller that does not use {@link #takeRows}. */
  Page takePage() {
    return file.decodePart(description, this::readDataPage).page().getValue();
  }

  private record LocatedHeader(PageHeader header, long offset, int headerBytes) {
    int getTotalBytes() {
      return Math.addExact(headerBytes, header.compressedPageSize());
    }
  }

  private PageSlice readDataPage() throws IOException {
    while (true) {
      LocatedHeader located = readHeader();
      PageHeader header = located.header();
      file.checkRangeSize(header.uncompressedPageSize());
      offset += Objects.checkIndex(located.getTotalBytes() - 1, Integer.MAX_VALUE) + 1;
      int rowCount = 0;
      switch (header.type()) {
        case DICTIONARY_PAGE ->
            dictionary =
                new LazyValue<>(
                    () -> file.decodePart(description, () -> decodeDictionary(located)));
        case DATA_PAGE -> rowCount = header.dataPageHeader().numValues();
        case DATA_PAGE_V2 -> rowCount = header.dataPageHeaderV2().numValues();
        default -> {}
      }
      if (rowCount < 0 || rowCount > unreadRowCount) {
        throw new IOException(
            "a page has %d values, expected at most %d".formatted(rowCount, unreadRowCount));
      }
      if (rowCount > 0) {
        unreadRowCount -= rowCount;
        LazyValue<Dictionary> pageDictionary = dictionary;
        LazyValue<Page> page =
            new LazyValue<>(
                () -> file.decodePart(description, () -> decodePage(located, pageDictionary)));
        return new PageSlice(page, new AtomicInteger(rowCount), 0, rowCount);
      }
    }
  }

  private LocatedHeader readHeader() throws IOException {
    long availableBytes = file.length() - offset;
    for (int length = INITIAL_HEADER_BYTES; ; length *= 4) {
      ThriftCompactReader reader =
          new ThriftCompactReader(file.readRange(offset, (int) Math.min(length, availableBytes)));
      try {
        PageHeader header = PageHeaderReader.read(reader);
        return new LocatedHeader(header, offset, reader.getBytesRead());
      } catch (EOFException e) {
        // Statistics in a header can have any length.
        if (length >= availableBytes) {
          throw e;
        }
      }
    }
  }

  private Dictionary decodeDictionary(LocatedHeader located) throws IOException {
    PageHeader header = located.header();
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer compressed =
          file.readRange(
              located.offset() + located.headerBytes(), header.compressedPageSize(), arena);
      if (header.crc() != null) {
        CRC32 crc = new CRC32();
        crc.update(compressed.duplicate());
        if ((int) crc.getValue() != header.crc()) {
          throw new IOException("the dictionary page fails its CRC check");
        }
      }
      int valueCount = header.dictionaryPageHeader().numValues();
      Objects.checkIndex(valueCount, header.uncompressedPageSize() + 1);
      byte[] data =
          Decompressors.INSTANCE
              .getDecompressor(metadata.codec())
              .decompress(compressed, header.uncompressedPageSize());
      return Dictionary.parse(data, valueCount, column.type(), column.typeLength());
    }
  }

  private Page decodePage(LocatedHeader located, @Nullable LazyValue<Dictionary> pageDictionary)
      throws IOException {
    DataPageHeader header = located.header().dataPageHeader();
    DecompressorFactory decompressors =
        header != null
                && header.definitionLevelEncoding() == Encoding.BIT_PACKED
                && column.maxDefinitionLevel() > 0
            ? new BitPackedLevels(metadata.codec(), header.numValues(), column.maxDefinitionLevel())
            : Decompressors.INSTANCE;
    try (Arena arena = Arena.ofConfined()) {
      return new PageDecoder(metadata, column, decompressors)
          .decodePage(
              file.readRange(located.offset(), located.getTotalBytes(), arena),
              pageDictionary == null ? null : pageDictionary.getValue());
    }
  }
}
