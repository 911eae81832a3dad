package dev.keymine.api;

/**
 * An entry of the audit log: a user was sent values of a snapshot's rows.
 *
 * @param operation the name of the command, such as {@code explain}
 */
public record RowAccess(
    long timeMillis, String userName, String snapshotName, String snapshotId, String operation) {}
