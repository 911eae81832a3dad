package dev.keymine.api.join;

/** A further snapshot that a job reads. Its {@code id} is never reused, unlike its name. */
public record SnapshotBinding(String name, String id) {}
