package dev.keymine.api.cluster;

/** The entries of a backup, which is a ZIP file, in their order. */
public final class BackupEntries {
  /** JSON that says what the backup holds, for the command line and for operators. */
  public static final String MANIFEST = "manifest.json";

  /** The users, snapshots and jobs, in the format of the coordinators' state. */
  public static final String STATE = "state";

  /** Followed by the id of an upload, a slash and the name of its file. */
  public static final String UPLOAD_PREFIX = "uploads/";

  /** Followed by the id of a result file. */
  public static final String RESULT_PREFIX = "results/";

  private BackupEntries() {}
}
