package dev.keymine.engine.shuffle.protocol;

import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;

/** Names the records of a stream that a reducer must process: those of the accepted attempts. */
public record StreamInput(
    long exchangeId,
    long[] attemptIds,
    int streamIndex,
    ShuffleKey key,
    RecordLayout layout,
    boolean nullsDistinct) {}
