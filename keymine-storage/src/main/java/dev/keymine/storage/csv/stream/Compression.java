package dev.keymine.storage.csv.stream;

import dev.keymine.storage.file.Zstandard;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.LZMA2InputStream;
import org.tukaani.xz.XZInputStream;

/** The compression formats of CSV files. Each reads all concatenated streams of a file. */
public enum Compression {
  GZIP,
  /** The default codec of Hadoop, whose files end in {@code .deflate}. */
  ZLIB,
  ZSTD,
  BZIP2,
  XZ,
  ZIP;

  /** Enough to tell zlib from text. */
  static final int MAGIC_BYTES = 512;

  /** Returns the format of a file that starts with {@code start}, in ISO-8859-1, if any. */
  public static @Nullable Compression findFormat(String start) {
    if (start.startsWith("\037\213")) {
      return GZIP;
    }
    if (ZlibInputStream.isZlib(start.substring(0, Math.min(start.length(), MAGIC_BYTES)))) {
      return ZLIB;
    }
    // pzstd starts with a skippable frame.
    if (start.startsWith("(\265/\375") || start.startsWith("P*M\030")) {
      return ZSTD;
    }
    // "BZh" alone is text; a block or the end of the stream follows the block size.
    if (start.startsWith("BZh")
        && (start.startsWith("1AY&SY", 4) || start.startsWith("\027rE8P\220", 4))) {
      return BZIP2;
    }
    if (start.startsWith("\3757zXZ\0")) {
      return XZ;
    }
    return start.startsWith("PK\003\004") ? ZIP : null;
  }

  /** Decompresses {@code input}, which reads {@code file} from its start. */
  public InputStream decompress(InputStream input, DataFile file) throws IOException {
    return Decoders.decompress(this, input, file);
  }

  /**
   * Returns the first {@code byteCount} bytes of the text, or of an archive's first table. Unlike
   * {@link #decompress}, it needs neither much memory nor a local file, and detects no truncation.
   */
  public byte[] decompressStart(InputStream input, DataFile file, int byteCount)
      throws IOException {
    try (InputStream text = Decoders.openStart(this, input, file, byteCount)) {
      return text.readNBytes(byteCount);
    }
  }

  /**
   * Returns the last byte of its input in a read of its own. zstd-jni reports a truncated frame
   * only if it has read input since the end of the previous frame.
   */
  private static final class LastByteAloneInputStream extends PushbackInputStream {
    LastByteAloneInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      if (count > 1) {
        unread(buffer[offset + --count]);
      }
      return count;
    }
  }

  /** A separate class, so that plain files do not load these libraries. */
  private static final class Decoders {
    private static final int BUFFER_BYTES = 64 << 10;

    /** Twice what {@code xz -9} needs. */
    private static final int XZ_MEMORY_LIMIT_KIB = 132 << 10;

    private static final int XZ_STREAM_HEADER_BYTES = 12;

    static InputStream openStart(
        Compression format, InputStream input, DataFile file, int byteCount) throws IOException {
      return switch (format) {
        // The dictionary that the file asks for can take 64 MiB, but no match precedes the text.
        case XZ -> {
          input.skipNBytes(XZ_STREAM_HEADER_BYTES);
          // The first byte of a block header gives its size.
          input.skipNBytes(4L * input.read() + 3);
          yield new LZMA2InputStream(input, Math.max(byteCount, LZMA2InputStream.DICT_SIZE_MIN));
        }
        case ZIP -> openEntry(input, Decoders::isTableEntry);
        default -> decompress(format, input, file);
      };
    }

    static InputStream decompress(Compression format, InputStream source, DataFile file)
        throws IOException {
      InputStream input = new BufferedInputStream(source, BUFFER_BYTES);
      return switch (format) {
        // The JDK's GZIPInputStream ignores a damaged header of a later member, and so drops rows.
        case GZIP ->
            GzipCompressorInputStream.builder()
                .setInputStream(input)
                .setDecompressConcatenated(true)
                .get();
        case ZLIB -> new ZlibInputStream(input, BUFFER_BYTES);
        case ZSTD -> Zstandard.decompress(new LastByteAloneInputStream(input));
        case BZIP2 -> new BZip2CompressorInputStream(input, /* decompressConcatenated= */ true);
        case XZ -> new XZInputStream(input, XZ_MEMORY_LIMIT_KIB);
        case ZIP -> openEntry(input, findOnlyEntry(file)::equals);
      };
    }

    /** Reads the central directory, since a stream cannot tell a truncated archive from a whole. */
    private static String findOnlyEntry(DataFile file) throws IOException {
      if (file.findLocalPath() == null) {
        throw InputErrors.createInvalidInput(
            file, "zip archives are read only from disk; use gzip or Zstandard");
      }
      List<String> names;
      try (ZipFile archive =
          file.openLocalPath(path -> new ZipFile(path.toFile(), StandardCharsets.ISO_8859_1))) {
        names = archive.stream().map(ZipEntry::getName).filter(Decoders::isTableEntry).toList();
      }
      if (names.contains("[Content_Types].xml") || names.contains("mimetype")) {
        throw InputErrors.createInvalidInput(
            file, "the file is a workbook or another office document; save the table as CSV");
      }
      if (names.size() != 1) {
        throw InputErrors.createInvalidInput(
            file, "the zip archive has %d files, expected 1; extract it".formatted(names.size()));
      }
      return names.getFirst();
    }

    private static boolean isTableEntry(String name) {
      return !name.matches("__MACOSX/.*|(.*/)?(\\.[^/]*|_SUCCESS|)");
    }

    private static InputStream openEntry(InputStream input, Predicate<String> nameFilter)
        throws IOException {
      ZipInputStream archive = new ZipInputStream(input, StandardCharsets.ISO_8859_1);
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (nameFilter.test(entry.getName())) {
          return archive;
        }
      }
      archive.close();
      throw new IOException("the zip archive lacks the content of its file");
    }
  }
}
