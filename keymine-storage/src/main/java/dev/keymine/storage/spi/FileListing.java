package dev.keymine.storage.spi;

import java.util.List;

/**
 * The plain files that patterns match on one worker or in S3, before the partition filter, and what
 * their directories show about the load that wrote them.
 */
public record FileListing(List<String> paths, List<Finding> findings) {
  public static final FileListing EMPTY = new FileListing(List.of(), List.of());

  /** Ends the name of a file that Hadoop is copying. */
  public static final String PARTIAL_COPY_SUFFIX = "._COPYING_";

  /** What a {@link Finding} states about its path. */
  public enum Kind {
    /** A directory, with a final slash, whose job has written {@code _SUCCESS} or a log. */
    COMMITTED_DIRECTORY,
    /** A file beside named ones that no pattern matches, so no wildcard of a shell did either. */
    UNLISTED_FILE,
    /** The {@code _temporary} directory of a Hadoop job. */
    TEMPORARY_DIRECTORY,
    /** A file that {@code hdfs dfs -put} or {@code -get} has not finished. */
    PARTIAL_COPY,
    /** The {@code _started_ID} or {@code _committed_ID} of a Databricks job. */
    JOB_MARKER,
    /** A file that a Databricks commit adds. */
    ADDED_FILE,
    /** A file that a Databricks commit removes. */
    REMOVED_FILE,
    /** An added file that a glob or a directory would match, and that the listing lacks. */
    MISSING_FILE,
    /** A file that the patterns omit only because a name starts with {@code _} or a dot. */
    OMITTED_FILE,
    /** A file beside named ones whose name starts with a dot, which a shell's wildcard omits. */
    HIDDEN_FILE,
    /**
     * A file below {@code name=NULL}, by a writer that uses that name for NULL and for the text.
     */
    AMBIGUOUS_NULL,
    /** A listed file whose inode is also listed in another partition. */
    SHARED_INODE
  }

  /** {@code otherPath} is the commit marker, the other link or the column, and otherwise empty. */
  public record Finding(Kind kind, String path, String otherPath) {
    public Finding(Kind kind, String path) {
      this(kind, path, "");
    }
  }
}
