package dev.keymine.testing.history.fault;

/** The faults of one node. Several are in effect at once, on different nodes. */
enum NodeFault {
  KILL,
  PAUSE,
  /** The node goes silent without closing its connections, and loses its unsynced writes. */
  POWER_LOSS,
  EMPTY_DISK,
  /** The disk returns to an earlier backup. */
  OLD_DISK,
  /** For coordinators only: a log segment, a snapshot or its checksum is corrupt or missing. */
  DAMAGED_LOG,
  /** For workers only. */
  CORRUPT_CACHE,
  /** The node and a random set of others are cut off from the rest. */
  PARTITION,
  ISOLATE,
  /** The packets to the node, or those from it, are dropped. */
  ONE_WAY_PACKETS,
  /** The connections to the node, or those from it, are cut. */
  ONE_WAY_CONNECTIONS;

  boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK || this == DAMAGED_LOG;
  }
}
