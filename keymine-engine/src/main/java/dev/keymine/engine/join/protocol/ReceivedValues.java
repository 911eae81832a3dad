package dev.keymine.engine.join.protocol;

import dev.keymine.engine.shuffle.protocol.StreamInput;

/** Names the records of one task, which have exactly {@code sizeBytes}. */
public record ReceivedValues(StreamInput stream, long sizeBytes, int keyCount) {}
