package dev.keymine.client.format;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Writes rows of boxed numbers, {@code Boolean}, {@code Binary} or null values. */
public final class ParquetRows {
  public static final long ROW_GROUP_BYTES = 64L << 20;

  private ParquetRows() {}

  /** Starts a Snappy-compressed file. Closing the writer leaves {@code output} open. */
  public static ParquetWriter<@Nullable Object[]> openWriter(
      OutputStream output, MessageType schema) throws IOException {
    return new Builder(output, schema)
        .withCompressionCodec(CompressionCodecName.SNAPPY)
        .withRowGroupSize(ROW_GROUP_BYTES)
        .build();
  }

  record StreamFile(OutputStream output) implements OutputFile {
    @Override
    public PositionOutputStream create(long blockSizeHint) {
      CountingOutputStream counted = new CountingOutputStream(CloseShieldOutputStream.wrap(output));
      return new DelegatingPositionOutputStream(counted) {
        @Override
        public long getPos() {
          return counted.getByteCount();
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return create(blockSizeHint);
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }

  private static final class Builder extends ParquetWriter.Builder<@Nullable Object[], Builder> {
    private final MessageType schema;

    Builder(OutputStream output, MessageType schema) {
      super(new StreamFile(output));
      this.schema = schema;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // Deprecated, but abstract.
    protected WriteSupport<@Nullable Object[]> getWriteSupport(Configuration configuration) {
      return new RowWriteSupport(schema);
    }
  }

  private static final class RowWriteSupport extends WriteSupport<@Nullable Object[]> {
    private final MessageType schema;
    private @Nullable RecordConsumer recordConsumer;

    RowWriteSupport(MessageType schema) {
      this.schema = schema;
    }

    @Override
    @SuppressWarnings("deprecation") // Deprecated, but abstract.
    public WriteContext init(Configuration configuration) {
      return new WriteContext(schema, Map.of());
    }

    @Override
    public void prepareForWrite(RecordConsumer consumer) {
      recordConsumer = consumer;
    }

    @Override
    public void write(@Nullable Object[] values) {
      RecordConsumer consumer = Objects.requireNonNull(recordConsumer);
      consumer.startMessage();
      for (int i = 0; i < values.length; i++) {
        Object value = values[i];
        if (value != null) {
          consumer.startField(schema.getFieldName(i), i);
          switch (value) {
            case Long number -> consumer.addLong(number);
            case Integer number -> consumer.addInteger(number);
            case Float number -> consumer.addFloat(number);
            case Double number -> consumer.addDouble(number);
            case Boolean flag -> consumer.addBoolean(flag);
            default -> consumer.addBinary((Binary) value);
          }
          consumer.endField(schema.getFieldName(i), i);
        }
      }
      consumer.endMessage();
    }
  }
}
