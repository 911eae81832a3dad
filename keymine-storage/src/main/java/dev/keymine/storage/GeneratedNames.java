package dev.keymine.storage;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The column names that {@link TableColumn#makeNamesUnique} has generated for a set of files.
 *
 * @param names those generated for any file
 * @param conflictingNames those of {@code names} that another file stores
 */
public record GeneratedNames(List<String> names, List<String> conflictingNames) {
  static final GeneratedNames NONE = new GeneratedNames(List.of(), List.of());

  private static final Pattern SUFFIXED_NAME = Pattern.compile("(.*)_\\d+", Pattern.DOTALL);

  /** Reads the header of {@code file} again only if its {@code schema} may have such a name. */
  static GeneratedNames readNames(DataFile file, TableSchema schema) {
    List<String> columnNames = schema.listNames();
    if (columnNames.stream()
        .map(SUFFIXED_NAME::matcher)
        .noneMatch(name ->
            name.matches()
                && (name.group(1).equals("column") || columnNames.contains(name.group(1))))) {
      return NONE;
    }
    try (var _ = ReaderMemory.reserveForDecoder(file)) {
      List<String> storedNames = ShardReaders.readStoredNames(file, schema);
      return new GeneratedNames(
          columnNames.stream().filter(name -> !storedNames.contains(name)).toList(), List.of());
    }
  }

  /**
   * {@code schema} covers the files of this set, and {@code otherSchema} those of {@code other}.
   */
  GeneratedNames mergeNames(TableSchema schema, GeneratedNames other, TableSchema otherSchema) {
    return new GeneratedNames(
        Stream.concat(names.stream(), other.names.stream()).distinct().toList(),
        Stream.of(
                conflictingNames,
                other.conflictingNames,
                selectStoredNames(other.names, schema),
                other.selectStoredNames(names, otherSchema))
            .flatMap(List::stream)
            .distinct()
            .toList());
  }

  private List<String> selectStoredNames(List<String> candidates, TableSchema schema) {
    return candidates.stream()
        .filter(name -> !names.contains(name) && schema.listNames().contains(name))
        .toList();
  }
}
