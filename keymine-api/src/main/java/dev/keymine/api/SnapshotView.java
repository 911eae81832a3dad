package dev.keymine.api;

import dev.keymine.storage.spi.Snapshot;
import java.util.List;

/**
 * A stored snapshot.
 *
 * @param readers who may profile it and read its rows and results, beside the owner and admins;
 *     {@code *} is every user
 */
public record SnapshotView(
    Snapshot snapshot, String owner, List<String> readers, long createTimeMillis) {}
