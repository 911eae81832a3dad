package dev.keymine.server.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup in progress, with the jobs that it omits, and the id of a backup that the state has only
 * a part of.
 */
public record OpenBackup(
    Backup backup, List<JobRecord> unfinishedJobs, @Nullable String unfinishedRestoreId) {}
