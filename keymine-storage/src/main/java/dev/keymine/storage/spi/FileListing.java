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
    /** The named files are all that a wildcard would match, so a shell may have expanded one. */
    EXPANDED_WILDCARD,
    /** The {@code _temporary} directory of a Hadoop job. */
    TEMPORARY_DIRECTORY,
    /** A file that {@code hdfs dfs -put} or {@code -get} has not finished. */
    PARTIAL_COPY,
    /** A file of a Databricks job that has no commit. */
    UNCOMMITTED_FILE,
    /** A file that a Databricks commit lists, and that the listing lacks. */
    MISSING_FILE,
    /** A data file that the patterns omit only because a name starts with {@code _} or a dot. */
    OMITTED_FILE,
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
