package dev.keymine.storage;

import dev.keymine.storage.file.GlobExpander;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares file names by their extension, which the files of one table have in common. */
final class FileExtensions {
  private static final String COMPRESSION =
      "\\.(?:gz|gzip|zst|zstd|bz2|bzip2|xz|zip|zlib|deflate|snappy|lz4)";

  private static final Pattern EXTENSION =
      Pattern.compile(".+?\\.(\\p{Alpha}\\p{Alnum}*)(?:" + COMPRESSION + ")?");

  private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("(?i)" + COMPRESSION + "$");
  private static final Pattern WORD = Pattern.compile("\\p{Alnum}+");
  private static final Pattern PLAIN_WORD = Pattern.compile("(?!\\p{XDigit}+$)\\p{Alpha}+");
  private static final Pattern DIGIT = Pattern.compile("\\d");

  /** A compression, a number, a time, Spark's file counter, or the two letters of {@code split}. */
  private static final Pattern NEUTRAL_SUFFIX =
      Pattern.compile("(?:" + COMPRESSION + "|[-._:]\\d+(?:t\\d+)?z?|\\.c\\d{3}|\\.[a-z]{2})+$");

  /** These count as one extension, since the content decides the format. */
  private static final Pattern FORMAT_EXTENSION =
      Pattern.compile("csv|tsv|psv|tab|txt|text|dat|parquet|parq|pqt");

  /**
   * A name that a program uses until the file is complete; the last form is that of rsync. Only
   * these suffixes distinguish such a file from a backup that a pattern is meant to omit.
   */
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile(
          "(?i)\\.?(.+?)(?:\\.\\p{XDigit}{8})?_?\\.(?:part|partial|filepart|tmp|temp|gstmp|crdownload|download)|\\.(.+)\\.\\p{Alnum}{6}");

  private FileExtensions() {}

  /** Ignores the suffix of a compression. Returns the empty string for a name without extension. */
  static String parseExtension(String path) {
    Matcher extension = EXTENSION.matcher(FilePaths.getName(path));
    return extension.matches() ? extension.group(1).toLowerCase(Locale.ROOT) : "";
  }

  static String removeCompression(String name) {
    return COMPRESSION_SUFFIX.matcher(name).replaceFirst("");
  }

  /**
   * Returns what the name shares with those of the other files of its table: the extension, or else
   * the name without its hidden prefix, and with 0 for each word from its first number, as {@code
   * part-0-0} for {@code _part-00017-abc.gz}. A hidden name has {@code a} for each plain word
   * there, so that {@code _20270110_log} differs from {@code 000000_0}.
   */
  static String parseNameType(String path) {
    return parseNameType(path, GlobExpander.isMetadata(FilePaths.getName(path)));
  }

  private static String parseNameType(String path, boolean marksPlainWords) {
    String name = removeCompression(FilePaths.getName(path));
    String extension = parseExtension(name);
    if (!extension.isEmpty()) {
      return "." + extension;
    }
    String visibleName = name.replaceFirst("^[_.]+", "");
    Matcher digit = DIGIT.matcher(visibleName);
    int digitIndex = digit.find() ? digit.start() : visibleName.length();
    return WORD.matcher(visibleName)
        .replaceAll(word ->
            word.end() <= digitIndex
                ? word.group()
                : marksPlainWords && PLAIN_WORD.matcher(word.group()).matches() ? "a" : "0");
  }

  /**
   * Returns the types of the hidden names that resemble {@code path}. A word may be a random id.
   */
  static Stream<String> streamSimilarTypes(String path) {
    return Stream.of(parseNameType(path, false), parseNameType(path, true));
  }

  static boolean hasExtension(String path) {
    return parseNameType(path).startsWith(".");
  }

  /** Returns whether any table accepts the name: it has the extension of a format, or none. */
  static boolean hasFormatName(String path) {
    String type = parseNameType(path);
    return !type.startsWith(".") || FORMAT_EXTENSION.matcher(type.substring(1)).matches();
  }

  /**
   * Returns those of {@code paths} that are unfinished. A suffix such as that of {@code 0.part} is
   * an extension, unless another file has none.
   */
  static Set<String> findTemporaryPaths(Collection<String> paths) {
    Set<String> temporaryPaths = new LinkedHashSet<>();
    Set<String> extendedPaths = new LinkedHashSet<>();
    for (String path : paths) {
      String finalPath = findFinalPath(path);
      if (finalPath != null) {
        (parseExtension(finalPath).isEmpty() ? extendedPaths : temporaryPaths).add(path);
      }
    }
    if (!extendedPaths.isEmpty() && !paths.stream().allMatch(FileExtensions::hasExtension)) {
      temporaryPaths.addAll(extendedPaths);
    }
    return temporaryPaths;
  }

  /** Returns the path that the file will have once it is complete, if its name may be temporary. */
  static @Nullable String findFinalPath(String path) {
    Matcher name = TEMPORARY_NAME.matcher(FilePaths.getName(path));
    if (!name.matches()) {
      return null;
    }
    return FilePaths.getDirectory(path) + (name.group(1) != null ? name.group(1) : name.group(2));
  }

  /**
   * Maps each of {@code paths} whose extension deviates to a file with the table's extension. That
   * is the name of a format, or an extension or a name type that the deviating name continues.
   */
  static Map<String, String> findDeviatingPaths(Collection<String> paths) {
    Map<String, String> pathsByExtension = new LinkedHashMap<>();
    Map<String, String> otherExtensionsByPath = new LinkedHashMap<>();
    List<String> extensionlessPaths = new ArrayList<>();
    String formatPath = null;
    for (String path : paths) {
      String name =
          NEUTRAL_SUFFIX.matcher(FilePaths.getName(path).toLowerCase(Locale.ROOT)).replaceFirst("");
      String extension = name.lastIndexOf('.') > 0 ? name.substring(name.lastIndexOf('.') + 1) : "";
      if (FORMAT_EXTENSION.matcher(extension).matches()) {
        formatPath = formatPath == null ? path : formatPath;
      } else if (extension.isEmpty()) {
        extensionlessPaths.add(path);
      } else {
        pathsByExtension.putIfAbsent(extension, path);
        otherExtensionsByPath.put(path, extension);
      }
    }
    Map<String, String> pathsByNameType = new HashMap<>();
    if (!otherExtensionsByPath.isEmpty()) {
      extensionlessPaths.forEach(path -> pathsByNameType.putIfAbsent(parseNameType(path), path));
    }
    Map<String, String> examplesByPath = new LinkedHashMap<>();
    for (Map.Entry<String, String> file : otherExtensionsByPath.entrySet()) {
      String example = formatPath;
      String[] segments =
          FilePaths.getName(file.getKey()).toLowerCase(Locale.ROOT).split("\\.", -1);
      for (int i = 1; example == null && !segments[i].startsWith(file.getValue()); i++) {
        example = pathsByExtension.get(segments[i]);
      }
      if (example == null) {
        String stem = file.getKey().substring(0, file.getKey().lastIndexOf('.'));
        example = pathsByNameType.get(parseNameType(stem));
      }
      if (example != null) {
        examplesByPath.put(file.getKey(), example);
      }
    }
    return examplesByPath;
  }
}
