package dev.keymine.api;

import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects jobs. A null name matches every job.
 *
 * @param matchesSubstrings whether a name also matches those that contain it, in any case
 * @param sinceMillis the earliest submit time
 * @param untilMillis the submit time is less than this
 * @param after the last job of the previous page
 */
public record JobFilter(
    @Nullable String snapshotName,
    @Nullable String owner,
    boolean matchesSubstrings,
    Set<JobState> states,
    long sinceMillis,
    long untilMillis,
    JobCursor after) {
  public static final JobFilter ALL =
      new JobFilter(
          null, null, false, Set.of(JobState.values()), 0, Long.MAX_VALUE, JobCursor.START);

  /** Tests everything but the state and the position. */
  public boolean accepts(String jobSnapshotName, String jobOwner, long submitTimeMillis) {
    return matchesName(snapshotName, jobSnapshotName)
        && matchesName(owner, jobOwner)
        && submitTimeMillis >= sinceMillis
        && submitTimeMillis < untilMillis;
  }

  private boolean matchesName(@Nullable String expected, String name) {
    return expected == null
        || (matchesSubstrings
            ? name.toLowerCase(Locale.ROOT).contains(expected.toLowerCase(Locale.ROOT))
            : name.equals(expected));
  }

  /** A job that is not final may be shown as {@link JobState#HELD}, which is not stored. */
  public boolean mayAcceptStoredState(JobState state) {
    return !state.isFinal() || states.contains(state);
  }
}
