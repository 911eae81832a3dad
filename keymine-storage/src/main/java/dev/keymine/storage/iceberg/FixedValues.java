package dev.keymine.storage.iceberg;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.types.Comparators;
import org.jspecify.annotations.Nullable;

/**
 * The two encodings of a {@code fixed[N]} partition value in a manifest. Avro and PyIceberg store
 * only its bytes. Iceberg's Java library writes a length before them, and always expects one.
 */
final class FixedValues {
  enum Encoding {
    /** The file has no such partition field. */
    NONE,
    STANDARD,
    LENGTH_PREFIXED
  }

  private FixedValues() {}

  /** A manifest that is valid Avro in both encodings, with different values. */
  static final class AmbiguousEncodingException extends IOException {
    private static final long serialVersionUID = 1;

    AmbiguousEncodingException() {
      super(
          "the manifest's fixed[N] partition values decode both with and without a length prefix, and the manifest list does not determine the encoding; partition the table by a binary column instead");
    }
  }

  /**
   * Returns the only encoding that decodes all of the Avro file {@code content}, whose header names
   * none. If both do, one must contradict {@code manifest}, its entry in the manifest list.
   */
  static Encoding detectEncoding(byte[] content, @Nullable ManifestFile manifest)
      throws IOException {
    try (DataFileReader<GenericRecord> reader = openReader(content, Encoding.STANDARD)) {
      if (!hasFixedPartition(reader.getSchema())) {
        return Encoding.NONE;
      }
    }
    List<GenericRecord> standard = tryDecodeEntries(content, Encoding.STANDARD);
    List<GenericRecord> prefixed = tryDecodeEntries(content, Encoding.LENGTH_PREFIXED);
    if (standard == null && prefixed == null) {
      throw new IOException(
          "it decodes neither with nor without a length prefix on fixed[N] partition values");
    }
    if (standard == null || prefixed == null) {
      return standard == null ? Encoding.LENGTH_PREFIXED : Encoding.STANDARD;
    }
    if (standard.equals(prefixed)
        || Stream.concat(standard.stream(), prefixed.stream())
            .noneMatch(ManifestValidation::isLiveEntry)) {
      // NULL has only one encoding, and the values of deleted entries are never used.
      return Encoding.LENGTH_PREFIXED;
    }
    if (manifest == null
        || matchesSummary(standard, manifest) == matchesSummary(prefixed, manifest)) {
      throw new AmbiguousEncodingException();
    }
    return matchesSummary(standard, manifest) ? Encoding.STANDARD : Encoding.LENGTH_PREFIXED;
  }

  /** Returns null unless the entries of each block end exactly at its last byte. */
  private static @Nullable List<GenericRecord> tryDecodeEntries(byte[] content, Encoding encoding)
      throws IOException {
    try (DataFileReader<GenericRecord> reader = openReader(content, encoding)) {
      List<GenericRecord> entries = new ArrayList<>();
      reader.forEach(entries::add);
      return entries;
    } catch (AvroRuntimeException | IndexOutOfBoundsException | UnsupportedOperationException _) {
      return null;
    }
  }

  /** Checks {@code entries} against the row counts and partition summaries, which are optional. */
  private static boolean matchesSummary(List<GenericRecord> entries, ManifestFile manifest) {
    List<PartitionFieldSummary> summaries =
        Objects.requireNonNullElse(manifest.partitions(), List.of());
    long rowCount = 0;
    for (GenericRecord entry : entries) {
      if (ManifestValidation.isLiveEntry(entry)) {
        GenericRecord file = (GenericRecord) entry.get("data_file");
        GenericRecord partition = (GenericRecord) file.get("partition");
        rowCount += (Long) file.get("record_count");
        for (int i = 0; i < summaries.size(); i++) {
          if (!allowsValue(summaries.get(i), partition.get(i))) {
            return false;
          }
        }
      }
    }
    return manifest.addedRowsCount() == null
        || manifest.existingRowsCount() == null
        || rowCount == manifest.addedRowsCount() + manifest.existingRowsCount();
  }

  private static boolean allowsValue(PartitionFieldSummary summary, @Nullable Object value) {
    if (value instanceof GenericFixed fixed && isPlainFixed(fixed.getSchema())) {
      ByteBuffer bytes = ByteBuffer.wrap(fixed.bytes());
      Comparator<ByteBuffer> order = Comparators.unsignedBytes();
      return (summary.lowerBound() == null || order.compare(summary.lowerBound(), bytes) <= 0)
          && (summary.upperBound() == null || order.compare(bytes, summary.upperBound()) <= 0);
    }
    return value != null || summary.containsNull();
  }

  static DataFileReader<GenericRecord> openReader(byte[] content, Encoding encoding)
      throws IOException {
    return new DataFileReader<>(
        new SeekableByteArrayInput(content),
        encoding == Encoding.LENGTH_PREFIXED ? new PrefixedReader() : new GenericDatumReader<>());
  }

  /** Converts a manifest from {@link Encoding#STANDARD} to {@link Encoding#LENGTH_PREFIXED}. */
  static byte[] addLengthPrefixes(byte[] content) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileReader<GenericRecord> reader = openReader(content, Encoding.STANDARD);
        DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new PrefixedWriter())) {
      for (String key : reader.getMetaKeys()) {
        if (!DataFileWriter.isReservedMeta(key)) {
          writer.setMeta(key, reader.getMeta(key));
        }
      }
      writer.setCodec(CodecFactory.deflateCodec(1)).create(reader.getSchema(), output);
      for (GenericRecord entry : reader) {
        writer.append(entry);
      }
    }
    return output.toByteArray();
  }

  private static boolean hasFixedPartition(Schema entrySchema) {
    Schema.Field file = entrySchema.getField("data_file");
    Schema.Field partition = file == null ? null : file.schema().getField("partition");
    return partition != null
        && partition.schema().getFields().stream().anyMatch(field -> isPlainFixed(field.schema()));
  }

  /** Decimals and UUIDs are fixed too, but never have a length. */
  private static boolean isPlainFixed(Schema schema) {
    return schema.isUnion()
        ? schema.getTypes().stream().anyMatch(FixedValues::isPlainFixed)
        : schema.getType() == Schema.Type.FIXED && schema.getProp("logicalType") == null;
  }

  /** Walks records and unions itself, since Avro's readers refuse a read outside the schema. */
  private static final class PrefixedReader extends GenericDatumReader<GenericRecord> {
    private final IdentityHashMap<Schema, GenericDatumReader<Object>> readers =
        new IdentityHashMap<>();

    @Override
    public GenericRecord read(GenericRecord reuse, Decoder decoder) throws IOException {
      return decodeRecord(getSchema(), decoder);
    }

    private GenericRecord decodeRecord(Schema schema, Decoder decoder) throws IOException {
      GenericRecord record = new GenericData.Record(schema);
      for (Schema.Field field : schema.getFields()) {
        record.put(field.pos(), decodeValue(field.schema(), decoder));
      }
      return record;
    }

    private @Nullable Object decodeValue(Schema schema, Decoder decoder) throws IOException {
      if (schema.isUnion()) {
        return decodeValue(schema.getTypes().get(decoder.readIndex()), decoder);
      } else if (schema.getType() == Schema.Type.RECORD) {
        return decodeRecord(schema, decoder);
      } else if (isPlainFixed(schema) && decoder.readInt() != schema.getFixedSize()) {
        throw new IOException("Expected the length prefix " + schema.getFixedSize());
      }
      return readers.computeIfAbsent(schema, GenericDatumReader::new).read(null, decoder);
    }
  }

  private static final class PrefixedWriter extends GenericDatumWriter<GenericRecord> {
    @Override
    protected void writeFixed(Schema schema, Object value, Encoder encoder) throws IOException {
      if (isPlainFixed(schema)) {
        encoder.writeInt(schema.getFixedSize());
      }
      super.writeFixed(schema, value, encoder);
    }
  }
}
