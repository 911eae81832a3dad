package dev.keymine.testing;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds CSV shards in memory. NULL is the unquoted empty field. */
final class ShardTexts {
  private final List<StringBuilder> texts;

  ShardTexts(List<String> header, int shardCount) {
    texts = Stream.generate(() -> new StringBuilder(formatRow(header))).limit(shardCount).toList();
  }

  void addRow(int shardIndex, List<String> values) {
    texts.get(shardIndex).append(formatRow(values));
  }

  List<Path> writeFiles(Path directory, Charset charset) throws IOException {
    List<Path> files = new ArrayList<>();
    for (StringBuilder text : texts) {
      files.add(
          Files.writeString(directory.resolve("shard-" + files.size() + ".csv"), text, charset));
    }
    return files;
  }

  private static String formatRow(List<String> values) {
    return values.stream().map(ShardTexts::formatField).collect(Collectors.joining(",", "", "\n"));
  }

  private static String formatField(String value) {
    if (value == null) {
      return "";
    }
    boolean plain = !value.isEmpty() && value.chars().allMatch(next -> ",\"\r\n".indexOf(next) < 0);
    return plain ? value : '"' + value.replace("\"", "\"\"") + '"';
  }
}
