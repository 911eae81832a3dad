package dev.keymine.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds a name that is that of another file of its directory with text added: before it, before an
 * extension, or after it. The added text is set off by a character that is no letter or digit. It
 * may also replace the last extension.
 */
final class CopyNames {
  /** A number alone marks a rotated file or a further part, with rows of its own. */
  private static final Pattern COPY_TEXT = Pattern.compile("[\\p{L}~#(]");

  /** Hive gives this name to the file of a later {@code INSERT} whose task has the same number. */
  private static final Pattern HIVE_INSERT_NAME = Pattern.compile("\\d{6}_\\d+_copy_\\d+(\\..*)?");

  private static final Pattern EXTENSIONS = Pattern.compile("(?:\\.\\p{Alpha}\\p{Alnum}*){0,3}");

  private static final Pattern LETTER_EXTENSION = Pattern.compile("\\.\\p{Alpha}+");

  /** As in {@code data.aa} and {@code data.ab}, which {@code split} writes. */
  private static final int SPLIT_SUFFIX_LENGTH = ".aa".length();

  /** Each path is split at its end, and before each of its last extensions. */
  private final Map<String, List<String>> extensionsByStem = new HashMap<>();

  private final BitSet stemLengths = new BitSet();

  CopyNames(Collection<String> paths) {
    for (String path : paths) {
      String name = FilePaths.getName(path);
      for (int end = name.length();
          end > 0 && EXTENSIONS.matcher(name.substring(end)).matches();
          end = name.lastIndexOf('.', end - 1)) {
        stemLengths.set(end);
        extensionsByStem
            .computeIfAbsent(
                FilePaths.getDirectory(path) + name.substring(0, end), _ -> new ArrayList<>(1))
            .add(name.substring(end));
      }
    }
  }

  /** Returns the paths of which the name of {@code path} suggests a copy. */
  List<String> listOriginals(String path) {
    String directory = FilePaths.getDirectory(path);
    String name = FilePaths.getName(path);
    int[] boundaries =
        IntStream.rangeClosed(0, name.length()).filter(index -> isBoundary(name, index)).toArray();
    List<String> originals = new ArrayList<>();
    for (int start : boundaries) {
      for (int end : boundaries) {
        if (end > start && stemLengths.get(end - start)) {
          String stem = directory + name.substring(start, end);
          for (String extensions : extensionsByStem.getOrDefault(stem, List.of())) {
            if (addsCopyText(name, start, end, extensions)
                || (start == 0 && replacesExtension(name.substring(end), extensions))) {
              originals.add(stem + extensions);
            }
          }
        }
      }
    }
    return originals;
  }

  /** Returns whether {@code name} has more than a number beside its stem and {@code extensions}. */
  private static boolean addsCopyText(String name, int stemStart, int stemEnd, String extensions) {
    int start = name.indexOf(extensions, stemEnd);
    int end = start + extensions.length();
    if (start < 0 || !isBoundary(name, end)) {
      return false;
    }
    String addedText =
        name.substring(0, stemStart) + name.substring(stemEnd, start) + name.substring(end);
    boolean isHiveInsert =
        HIVE_INSERT_NAME.matcher(name).matches() && addedText.matches("_copy_\\d+");
    return COPY_TEXT.matcher(addedText).find() && !isHiveInsert;
  }

  private static boolean replacesExtension(String extension, String original) {
    return !extension.equals(original)
        && Math.max(extension.length(), original.length()) > SPLIT_SUFFIX_LENGTH
        && LETTER_EXTENSION.matcher(extension).matches()
        && LETTER_EXTENSION.matcher(original).matches();
  }

  private static boolean isBoundary(String name, int index) {
    return index == 0
        || index == name.length()
        || !Character.isLetterOrDigit(name.charAt(index - 1))
        || !Character.isLetterOrDigit(name.charAt(index));
  }
}
