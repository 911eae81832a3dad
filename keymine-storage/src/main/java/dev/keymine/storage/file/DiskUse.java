package dev.keymine.storage.file;

/** What is written to a {@link SharedDisk}, which decides what the write may evict. */
public enum DiskUse {
  /** Results, listings, sorts, covers, downloads, uploads and spools, outside the budget. */
  DATA(Tier.SOLE_OUTPUTS),

  /** Checkpoints and baselines, outside the budget. */
  OPTIONAL_DATA(Tier.IDLE_CACHE),

  /** Staged and encoded shards. */
  CODES(Tier.SNAPSHOT_SCANS),

  /**
   * Copies of codes, and saved dictionaries. A failed copy is repeated, so a copy and an output
   * would displace each other without end.
   */
  OPTIONAL_CODES(Tier.IDLE_CACHE),

  /** Records that do not fit the memory, and that cannot be evicted while their step runs. */
  SPILL(Tier.SNAPSHOT_SCANS),

  /** The output of a stage. Its driver opens fewer stages if it does not fit. */
  OUTPUT(Tier.IDLE_CACHE),

  /** The output of a stage beside which its driver opens no other. */
  SOLE_OUTPUT(Tier.COPIES);

  /** The files that can be computed again, in the order in which every write evicts them. */
  public enum Tier {
    /** What no running job uses. */
    IDLE_CACHE,
    OUTPUTS,

    /** Copies of codes that no running job reads, and no held job needs. */
    COPIES,
    SOLE_OUTPUTS,

    /** The scans for a new snapshot, whose creation then fails. */
    SNAPSHOT_SCANS
  }

  final Tier lastTier;

  DiskUse(Tier lastTier) {
    this.lastTier = lastTier;
  }

  boolean isInBudget() {
    return this != DATA && this != OPTIONAL_DATA;
  }
}
