package dev.keymine.storage.spi;

import java.util.List;

/**
 * The plain files that patterns match on one worker or in S3, before the partition filter, and what
 * their directories show about the load that wrote them.
 *
 * @param sizesBytes the size of each of {@code paths}, or empty unless a worker's disk was listed
 */
public record FileListing(List<String> paths, List<Finding> findings, List<Long> sizesBytes) {
  public static final FileListing EMPTY = new FileListing(List.of(), List.of());

  /** Ends the name of a file that Hadoop is copying. */
  public static final String PARTIAL_COPY_SUFFIX = "._COPYING_";

  public FileListing(List<String> paths, List<Finding> findings) {
    this(paths, findings, List.of());
  }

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
    /** An unlisted file with a temporary name, whose final path a glob or a directory matches. */
    TEMPORARY_FILE,
    /** The same beside named files, whose final path a shell's wildcard may have matched. */
    TEMPORARY_SIBLING,
    /** A directory with the log of a Delta, Iceberg or Hudi table. */
    TABLE_LOG,
    /** A directory with the log of a streaming query. */
    STREAMING_LOG,
    /** A file in a streaming log that the patterns match, and that the log's worker lacks. */
    LOGGED_FILE,
    /** A file in a streaming log without which the listed files are incomplete. */
    MISSING_LOGGED_FILE,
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
    /** The same below a directory whose name starts with a dot, which may be that of a tool. */
    DOT_DIRECTORY_FILE,
    /** A file beside named ones whose name starts with a dot, which a shell's wildcard omits. */
    HIDDEN_FILE,
    /** A file of the last three kinds that has rows. */
    HIDDEN_HEADER,
    /** The first listed file that has a header. */
    SHARD_HEADER,
    /**
     * A file below {@code name=NULL}, by a writer that uses that name for NULL and for the text.
     */
    AMBIGUOUS_NULL,
    /** A listed file whose inode is also listed in another partition. */
    SHARED_INODE
  }

  /**
   * {@code otherPath} is the commit marker, the other link, the column, the final path, the dot
   * directory, the hash of the header, the logged size or the refusal of a table format, and
   * otherwise empty.
   */
  public record Finding(Kind kind, String path, String otherPath) {
    public Finding(Kind kind, String path) {
      this(kind, path, "");
    }
  }
}
