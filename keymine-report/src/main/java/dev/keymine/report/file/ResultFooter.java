package dev.keymine.report.file;

import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.lattice.RepeatedRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a result file but the items.
 *
 * @param header its items are not stored here
 */
record ResultFooter(
    ProfileResult header, ItemCounts counts, String checksum, List<BlockEntry> blocks) {
  /** A value of the byte that was the boolean {@link RealRules#truncated} in release 0.5.0. */
  private static final int KEYS_TRUNCATED = 1;

  private static final int OTHERS_TRUNCATED = 2;

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeInt(header.columns().size());
    for (ColumnStatistics column : header.columns()) {
      writeName(output, column.name());
      output.writeLong(column.nullCount());
      output.writeDouble(column.averageValueBytes());
    }
    output.writeLong(header.rowCount());
    writeIndexes(output, header.selectedColumns());
    output.writeBoolean(header.keysOnly());
    output.writeBoolean(header.nullsDistinct());
    writeIndexes(output, header.constantColumns());
    output.writeInt(header.columnClasses().size());
    for (int[] columnClass : header.columnClasses()) {
      writeIndexes(output, columnClass);
    }
    output.writeInt(header.checkedLevel());
    output.writeInt(header.lhsStatistics().size());
    for (LhsStatistics statistics : header.lhsStatistics()) {
      writeIndexes(output, statistics.classIndexes());
      output.writeLong(statistics.distinctCount());
      output.writeBoolean(statistics.exact());
    }
    output.writeLong(counts.keyCount());
    output.writeLong(counts.dependencyCount());
    output.writeUTF(checksum);
    output.writeInt(blocks.size());
    for (BlockEntry block : blocks) {
      block.write(output);
    }
    writeIndexes(
        output, header.columns().stream().mapToInt(ColumnStatistics::maxValueBytes).toArray());
    writeShapes(output);
    writeRules(output, header.rules());
    return bytes.toByteArray();
  }

  private void writeShapes(DataOutputStream output) throws IOException {
    for (ColumnStatistics column : header.columns()) {
      output.writeUTF(column.shape().kind().name());
      output.writeFloat(column.shape().valueSpacing());
      output.writeInt(column.shape().fieldPath().size());
      for (String name : column.shape().fieldPath()) {
        writeName(output, name);
      }
      output.writeInt(column.shape().spacedValueCount());
    }
  }

  private static void writeRules(DataOutputStream output, @Nullable RealRules rules)
      throws IOException {
    output.writeBoolean(rules != null);
    if (rules == null) {
      return;
    }
    output.writeInt(rules.rules().size());
    for (RealRule rule : rules.rules()) {
      writeIndexes(output, rule.lhs());
      output.writeInt(rule.rhs());
      output.writeLong(rule.violationCount());
      output.writeBoolean(rule.skipsNulls());
      output.writeLong(rule.valueCountEstimate());
      output.writeUTF(rule.repeatedRows().name());
    }
    output.writeInt(rules.searchedLevel());
    output.writeByte(
        rules.keysTruncated() ? KEYS_TRUNCATED : rules.truncated() ? OTHERS_TRUNCATED : 0);
  }

  /** Decodes {@code bytes}, whose checksum the caller has verified. */
  static ResultFooter decode(byte[] bytes, int version) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
    List<ColumnStatistics> columns = readList(input, ResultFooter::readColumn);
    ProfileResult header =
        new ProfileResult(
            columns,
            input.readLong(),
            readIndexes(input),
            input.readBoolean(),
            input.readBoolean(),
            readIndexes(input),
            readList(input, ResultFooter::readIndexes),
            List.of(),
            input.readInt(),
            readList(
                input, in -> new LhsStatistics(readIndexes(in), in.readLong(), in.readBoolean())));
    ItemCounts counts = new ItemCounts(input.readLong(), input.readLong());
    String checksum = input.readUTF();
    int classCount = header.columnClasses().size();
    List<BlockEntry> blocks = readList(input, in -> BlockEntry.read(in, version, classCount));
    // A footer of version 1 may end before either of these sections.
    if (version > 1 || input.available() > 0) {
      int[] maxValueBytes = readIndexes(input);
      for (int i = 0; i < maxValueBytes.length; i++) {
        ColumnStatistics column = columns.get(i);
        columns.set(
            i,
            new ColumnStatistics(
                column.name(), column.nullCount(), column.averageValueBytes(), maxValueBytes[i]));
      }
    }
    if (version == 2) {
      skipClassRates(input);
    }
    for (int i = 0; i < columns.size() && version > 1; i++) {
      ColumnShape shape =
          new ColumnShape(
              ColumnShape.Kind.valueOf(input.readUTF()),
              input.readFloat(),
              readList(input, ResultFooter::readName),
              version > 2 ? input.readInt() : 0);
      columns.set(i, columns.get(i).withShape(shape));
    }
    if (version > 2 && input.readBoolean()) {
      List<RealRule> rules = readList(input, in -> readRule(in, version));
      int searchedLevel = input.readInt();
      int truncation = input.readByte();
      header =
          header.withRules(
              new RealRules(rules, searchedLevel, truncation != 0, truncation == KEYS_TRUNCATED));
    }
    return new ResultFooter(header, counts, checksum, blocks);
  }

  /** Version 2 has sampled rates for each class, and a copy of its distinct count. */
  private static void skipClassRates(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      input.skipNBytes(Long.BYTES + 1 + Float.BYTES + Integer.BYTES);
      input.skipNBytes((long) input.readInt() * Float.BYTES);
    }
  }

  private static RealRule readRule(DataInputStream input, int version) throws IOException {
    return new RealRule(
        readIndexes(input),
        input.readInt(),
        input.readLong(),
        input.readBoolean(),
        input.readLong(),
        version > 3 ? RepeatedRows.valueOf(input.readUTF()) : RepeatedRows.UNKNOWN);
  }

  private interface ElementReader<T> {
    T readElement(DataInputStream input) throws IOException;
  }

  private static <T> List<T> readList(DataInputStream input, ElementReader<T> reader)
      throws IOException {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      elements.add(reader.readElement(input));
    }
    return elements;
  }

  private static ColumnStatistics readColumn(DataInputStream input) throws IOException {
    return new ColumnStatistics(readName(input), input.readLong(), input.readDouble());
  }

  private static void writeName(DataOutputStream output, String name) throws IOException {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static String readName(DataInputStream input) throws IOException {
    return new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8);
  }

  private static void writeIndexes(DataOutputStream output, int[] indexes) throws IOException {
    output.writeInt(indexes.length);
    for (int index : indexes) {
      output.writeInt(index);
    }
  }

  private static int[] readIndexes(DataInputStream input) throws IOException {
    int[] indexes = new int[input.readInt()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = input.readInt();
    }
    return indexes;
  }
}
