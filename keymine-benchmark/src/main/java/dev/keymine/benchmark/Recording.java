package dev.keymine.benchmark;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.keymine.common.SpillableBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recorded rounds of one pivot. Its file is CBOR with the names of the record components, so it
 * outlasts changes to the kernel that keep those of {@code RoundTask}.
 *
 * @param pivot the name of the column
 * @param memoryBytes the memory pool of a reducer, which bounds the kernel's plans and chunks
 * @param jobRowCount the records that the job searched for the pivot, recorded or not
 * @param jobWorkCount the operations of the job on those
 */
record Recording(
    String pivot,
    long memoryBytes,
    long jobRowCount,
    long jobWorkCount,
    List<RecordedRound> rounds) {
  static final String FILE_SUFFIX = ".cbor";

  /** Getters such as {@code isEmpty} are written too, and ignored. */
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addModule(
              new SimpleModule()
                  .addSerializer(
                      SpillableBytes.class,
                      new JsonSerializer<>() {
                        @Override
                        public void serialize(
                            SpillableBytes bytes, JsonGenerator output, SerializerProvider provider)
                            throws IOException {
                          output.writeBinary(bytes.readBytes());
                        }
                      })
                  .addDeserializer(
                      SpillableBytes.class,
                      new JsonDeserializer<>() {
                        @Override
                        public SpillableBytes deserialize(
                            JsonParser input, DeserializationContext context) throws IOException {
                          return new SpillableBytes(input.getBinaryValue());
                        }
                      }))
          .build();

  /** Reads the file {@code path}, or the recordings in that directory. */
  static List<Recording> readFiles(Path path) throws IOException {
    try (Stream<Path> files =
        Files.isDirectory(path)
            ? Files.list(path).filter(file -> file.toString().endsWith(FILE_SUFFIX))
            : Stream.of(path)) {
      return files.sorted().map(Recording::readFile).toList();
    }
  }

  void writeFile(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  long countRows() {
    return rounds.stream().mapToLong(RecordedRound::countRows).sum();
  }

  private static Recording readFile(Path file) {
    try {
      return MAPPER.readValue(file.toFile(), Recording.class);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the recording " + file, e);
    }
  }
}
