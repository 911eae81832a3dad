package dev.keymine.storage.delta;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keymine.storage.lake.SeekableStream;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.parquet.NestedRecordReader;
import dev.keymine.storage.s3.S3Path;
import dev.keymine.storage.spi.FileReference;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.StructType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Reads the actions of a Delta log, and rewrites what Delta Kernel would misread or refuse. */
record LogActions(KernelFileIo files) {
  /** The metadata key of a field whose type is {@code void}, which Kernel cannot parse. */
  static final String VOID_KEY = "keymine.void";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The actions of one file, and what to close after them. */
  record Cursor(BooleanSupplier hasNext, Supplier<ObjectNode> next, Runnable closer) {}

  Cursor openJson(String location) throws IOException {
    SeekableStream input = new SeekableStream(files.openFile(location));
    try {
      MappingIterator<ObjectNode> actions = MAPPER.readerFor(ObjectNode.class).readValues(input);
      CommitCensus census = new CommitCensus(files.paths().resolveLocation(location));
      return new Cursor(
          () -> {
            boolean hasAction = actions.hasNext();
            // Kernel also reads checksum files and _last_checkpoint, which are optional.
            if (!hasAction && location.endsWith(".json")) {
              census.checkComplete();
            }
            return hasAction;
          },
          () -> {
            ObjectNode action = actions.next();
            census.addAction(action);
            return rewriteAction(action);
          },
          input::close);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  /** Opens the columns of a checkpoint that {@code schema} has. */
  Cursor openParquet(String location, StructType schema) throws IOException {
    NestedRecordReader reader =
        new NestedRecordReader(files.openFile(location), path -> containsPath(schema, path));
    return new Cursor(
        reader::hasRecord,
        () -> rewriteAction(MAPPER.valueToTree(reader.readRecord())),
        reader::close);
  }

  private static boolean containsPath(DataType type, List<String> path) {
    if (path.isEmpty() || !(type instanceof StructType struct)) {
      return true;
    }
    int index = struct.indexOf(path.getFirst());
    return index >= 0 && containsPath(struct.at(index).getDataType(), path.subList(1, path.size()));
  }

  private ObjectNode rewriteAction(ObjectNode action) {
    for (String name : List.of("add", "remove")) {
      if (action.get(name) instanceof ObjectNode file && file.hasNonNull("path")) {
        file.put("path", qualifyPath(escapePath(file.get("path").asText())));
      }
    }
    // The second spelling is that of a version's checksum file.
    for (String name : List.of("metaData", "metadata")) {
      if (action.get(name) instanceof ObjectNode metadata && metadata.hasNonNull("schemaString")) {
        metadata.put("schemaString", replaceSparkTypes(metadata.get("schemaString").asText()));
      }
    }
    return action;
  }

  /**
   * Returns {@code path} as a valid URI. delta-rs escapes neither a space nor a colon in the name
   * of a partition column. Only a colon in the first segment can be taken for the end of a scheme.
   */
  private static String escapePath(String path) {
    int segmentEnd = Math.max(0, path.indexOf('/'));
    String firstSegment = path.substring(0, segmentEnd);
    String prefix = firstSegment.contains("=") ? firstSegment.replace(":", "%3A") : firstSegment;
    return (prefix + path.substring(segmentEnd)).replace(" ", "%20");
  }

  /**
   * Gives an absolute path the table's file system. Spark removes {@code /a} as {@code file:/a},
   * which Kernel would take for another file.
   */
  private String qualifyPath(String path) {
    if (!path.startsWith("/")) {
      return TablePaths.unifyS3Scheme(path);
    }
    String directory = files.paths().directory();
    return (FileReference.isS3Path(directory)
            ? FileReference.S3_PREFIX + S3Path.parse(directory).bucket()
            : "file://")
        + path;
  }

  /** Spark writes the types {@code void} and {@code udt}, which Kernel does not parse. */
  private static String replaceSparkTypes(String schema) {
    try {
      JsonNode tree = MAPPER.readTree(schema);
      replaceSparkTypes(tree);
      return tree.toString();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void replaceSparkTypes(JsonNode node) {
    for (String key : List.of("type", "elementType", "keyType", "valueType")) {
      // A user-defined type, such as a vector of Spark ML, is stored as its sqlType.
      if (node instanceof ObjectNode parent
          && parent.path(key).path("type").asText().equals("udt")
          && parent.path(key).hasNonNull("sqlType")) {
        parent.set(key, parent.path(key).get("sqlType"));
      }
      if (node instanceof ObjectNode parent && parent.path(key).asText().equals("void")) {
        parent.put(key, "boolean").withObjectProperty("metadata").put(VOID_KEY, true);
      }
    }
    node.forEach(LogActions::replaceSparkTypes);
  }
}
