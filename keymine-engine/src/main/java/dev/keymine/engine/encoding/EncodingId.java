package dev.keymine.engine.encoding;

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

  /** Returns the snapshot's id, followed by each run's id and the bitset of its columns. */
  public String format() {
    Map<String, BitSet> columnsByRunId = new TreeMap<>();
    for (ColumnVersion version : versions) {
      columnsByRunId.computeIfAbsent(version.runId(), _ -> new BitSet()).set(version.columnIndex());
    }
    StringJoiner text = new StringJoiner(":", snapshotId + "/", "");
    columnsByRunId.forEach(
        (runId, columns) -> text.add(runId).add(HexFormat.of().formatHex(columns.toByteArray())));
    return text.toString();
  }
}
