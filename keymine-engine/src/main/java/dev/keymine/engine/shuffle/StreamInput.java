package dev.keymine.engine.shuffle;

/** Names the records of a stream that a reducer must process: those of the accepted attempts. */
public record StreamInput(
    long exchangeId,
    long[] attemptIds,
    int streamIndex,
    KeyFunction key,
    RecordLayout layout,
    boolean nullsDistinct) {}
