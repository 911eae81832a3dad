package dev.keymine.server.protocol;

/** An uploaded file on one worker's disk. {@code sizeBytes} is 0 if only its directory exists. */
public record StoredUpload(
    String id, long sizeBytes, long modifyTimeMillis, long expireTimeMillis) {
  /** The {@code sizeBytes} of a directory that is unreadable, or has several files. */
  public static final long UNKNOWN_SIZE = -1;
}
