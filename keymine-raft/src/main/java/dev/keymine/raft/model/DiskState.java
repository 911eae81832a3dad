package dev.keymine.raft.model;

/** What a member knows about its own disk. It cannot tell an old disk from a current one. */
public enum DiskState {
  /** Started empty, and has not caught up since. */
  EMPTY,
  /** Lost entries to damage, and has not caught up since. */
  DAMAGED,
  INTACT
}
