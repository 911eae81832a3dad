package dev.keymine.engine.encoding;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * The content of an encoding's id: the version of each column. Workers assemble a shard from the id
 * alone, so an encoding needs no commit.
 *
 * @param versions by column index
 */
public record EncodingId(String snapshotId, List<ColumnVersion> versions) {
  /** Parses the result of {@link #format}. */
  public static EncodingId parse(String text) {
    int separatorIndex = text.lastIndexOf('/');
    String[] fields = text.substring(separatorIndex + 1).split(":", -1);
    Map<Integer, ColumnVersion> versions = new TreeMap<>();
    for (int i = 0; i + 1 < fields.length; i += 2) {
      BitSet columns = BitSet.valueOf(HexFormat.of().parseHex(fields[i + 1]));
      for (int columnIndex : columns.stream().toArray()) {
        versions.put(columnIndex, new ColumnVersion(columnIndex, fields[i]));
      }
    }
    return new EncodingId(text.substring(0, separatorIndex), List.copyOf(versions.values()));
  }

  /** Returns whether {@code version}, of snapshot {@code creatorId}, is adopted but not used. */
  public boolean replaces(ColumnVersion version, String creatorId) {
    return !creatorId.equals(snapshotId) && !versions.get(version.columnIndex()).includes(version);
  }

  /**
   * Returns whether a value of {@code columnIndexes} that both encodings have has one code in both,
   * and no code two values.
   */
  public boolean sharesCodes(EncodingId other, int[] columnIndexes) {
    return Arrays.stream(columnIndexes)
        .allMatch(i ->
            versions.get(i).includes(other.versions.get(i))
                || other.versions.get(i).includes(versions.get(i)));
  }

  /** Returns the snapshot's id, followed by each lineage and the bitset of its columns. */
  public String format() {
    Map<String, BitSet> columnsByLineage = new TreeMap<>();
    for (ColumnVersion version : versions) {
      columnsByLineage
          .computeIfAbsent(version.lineage(), _ -> new BitSet())
          .set(version.columnIndex());
    }
    StringJoiner text = new StringJoiner(":", snapshotId + "/", "");
    columnsByLineage.forEach((lineage, columns) ->
        text.add(lineage).add(HexFormat.of().formatHex(columns.toByteArray())));
    return text.toString();
  }
}
