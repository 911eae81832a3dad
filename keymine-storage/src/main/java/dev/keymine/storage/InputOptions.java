package dev.keymine.storage;

import org.jspecify.annotations.Nullable;

/**
 * The user's input options. A null or negative value is decided from the files.
 *
 * @param header whether the first row holds column names
 */
public record InputOptions(
    @Nullable String delimiter,
    @Nullable Boolean header,
    int skipLineCount,
    @Nullable String nullValue) {
  public static final InputOptions DEFAULT = new InputOptions(null, null, -1, null);
}
