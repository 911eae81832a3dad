package dev.keymine.engine.snapshot;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.storage.spi.DataType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Formats the values of rows as UTF-8 text, and shortens the longest ones of a long row. */
final class RowText {
  /** A value keeps at least this many characters, which hold any number or timestamp. */
  private static final int MIN_VALUE_LENGTH = 100;

  private RowText() {}

  static ReadRow.Result formatRows(ReadRow request, ReadRow.Result result) {
    List<DataType> types =
        Arrays.stream(request.columnIndexes())
            .mapToObj(i -> ReadRow.getType(request.schema().columns().get(i)))
            .toList();
    List<ReadRow.Block> blocks = new ArrayList<>();
    result.forEachRow((_, data, start, _) -> {
      List<@Nullable String> texts =
          ViolationFile.formatValues(types, ViolationFile.decodeValues(data, start, types.size()));
      int maxLength = computeMaxValueLength(texts, request.maxTextLength());
      List<byte @Nullable []> values = new ArrayList<>();
      texts.forEach(text -> values.add(text == null ? null : encodeText(text, maxLength)));
      byte[] row = ViolationFile.encodeValues(values);
      blocks.add(new ReadRow.Block(new int[] {row.length}, row));
    });
    return new ReadRow.Result(blocks, result.fileRowIndexes(), result.traits(), null);
  }

  /** Returns the length at which {@code texts} must be cut to fit {@code maxRowLength} together. */
  private static int computeMaxValueLength(List<@Nullable String> texts, int maxRowLength) {
    int[] lengths =
        texts.stream().filter(Objects::nonNull).mapToInt(String::length).sorted().toArray();
    int remainingLength = maxRowLength;
    for (int i = 0; i < lengths.length; i++) {
      int share = remainingLength / (lengths.length - i);
      if (lengths[i] > share) {
        return Math.max(MIN_VALUE_LENGTH, share);
      }
      remainingLength -= lengths[i];
    }
    return Integer.MAX_VALUE;
  }

  /** The checksum shows whether two shortened values with the same start differ. */
  private static byte[] encodeText(String text, int maxLength) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (text.length() <= maxLength) {
      return bytes;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    int endIndex = Character.isLowSurrogate(text.charAt(maxLength)) ? maxLength - 1 : maxLength;
    return "%s... (%d bytes, CRC-32C %08x)"
        .formatted(text.substring(0, endIndex), bytes.length, checksum.getValue())
        .getBytes(StandardCharsets.UTF_8);
  }
}
