package dev.keymine.storage.spi;

import java.util.List;

/**
 * What the user has stated about the plain files of a table.
 *
 * @param hasShardCount whether {@code --expect-shards} is a number
 * @param acceptsAnyCount whether it is {@code any}
 * @param acceptsEqualFiles whether {@code --equal-files} is {@code replicas} or {@code distinct}
 * @param hasDistinctEqualFiles whether it is {@code distinct}
 */
public record FileSelection(
    List<String> patterns,
    TableOptions options,
    boolean hasShardCount,
    boolean acceptsAnyCount,
    boolean acceptsEqualFiles,
    boolean hasDistinctEqualFiles) {}
