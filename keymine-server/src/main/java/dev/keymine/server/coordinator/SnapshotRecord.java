package dev.keymine.server.coordinator;

/**
 * The replicated state of a snapshot.
 *
 * @param requestDigest of the creating request's owner, id and arguments, to recognize a retry
 */
record SnapshotRecord(SnapshotView view, String requestDigest) {}
