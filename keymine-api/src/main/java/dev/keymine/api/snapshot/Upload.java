package dev.keymine.api.snapshot;

/**
 * The uploaded file of a snapshot, or one spool of a database table, which workers store outside
 * their data roots.
 *
 * @param fileName as the user gave it
 * @param expireTimeMillis when the leader deletes the snapshot, unless a job is using it
 */
public record Upload(String id, String fileName, long sizeBytes, long expireTimeMillis) {
  /** The first element of the shard path of every upload. */
  public static final String PATH_PREFIX = ".keymine-uploads/";

  private static final int MAX_STORED_NAME_LENGTH = 100;

  /**
   * Returns a spool. Its expiry applies only if no snapshot has it, as after the loss of the
   * coordinators' state.
   */
  public static Upload ofSpool(String id, long sizeBytes, long createTimeMillis) {
    return new Upload(
        id, "rows.spool", sizeBytes, createTimeMillis + UploadRequest.MAX_LIFETIME.toMillis());
  }

  /** Returns the id that all spools of one snapshot share, or {@code id} for an uploaded file. */
  public static String getGroupId(String id) {
    return id.split("\\.", 2)[0];
  }

  /** Returns the shard path. It keeps the name's extension, and is valid in every locale. */
  public String getPath() {
    String name = fileName.substring(Math.max(0, fileName.length() - MAX_STORED_NAME_LENGTH));
    return PATH_PREFIX + id + "/" + name.replaceAll("^\\.|[^\\w.-]", "_");
  }
}
