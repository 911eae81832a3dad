package dev.keymine.engine.shuffle.protocol;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;

/** Names the records of one stream of a task that a reducer has loaded. */
public record StreamInput(
    long taskId, int streamIndex, ShuffleKey key, RecordLayout layout, boolean nullsDistinct) {}
