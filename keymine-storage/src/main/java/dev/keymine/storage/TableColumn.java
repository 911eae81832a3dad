package dev.keymine.storage;

import org.jspecify.annotations.Nullable;

/**
 * A column of a snapshot.
 *
 * @param name unique within the table
 * @param type the type under which all shards' values are compared, such as {@code text}
 * @param unsupportedReason why the column cannot be profiled, or null
 */
public record TableColumn(String name, String type, @Nullable String unsupportedReason) {}
