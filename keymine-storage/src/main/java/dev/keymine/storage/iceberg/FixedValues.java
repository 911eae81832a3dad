package dev.keymine.storage.iceberg;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.IdentityHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.Encoder;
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

  /** Nothing in the header of the Avro file {@code content} names the encoding. */
  static Encoding detectEncoding(byte[] content) throws IOException {
    try (DataFileReader<GenericRecord> reader = openReader(content, Encoding.LENGTH_PREFIXED)) {
      if (!hasFixedPartition(reader.getSchema())) {
        return Encoding.NONE;
      }
      try {
        reader.forEach(_ -> {});
        return Encoding.LENGTH_PREFIXED;
      } catch (AvroRuntimeException | IndexOutOfBoundsException | UnsupportedOperationException _) {
        // A corrupt file also fails when it is read in this encoding.
        return Encoding.STANDARD;
      }
    }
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
