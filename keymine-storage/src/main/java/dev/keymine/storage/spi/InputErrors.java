package dev.keymine.storage.spi;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The failures that readers report. */
public final class InputErrors {
  private InputErrors() {}

  public static KeymineException createInvalidInput(Path file, String cause) {
    return new KeymineException(ErrorCode.INVALID_INPUT, file + ": " + cause);
  }

  public static KeymineException createUnavailable(Path file, IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file";
          case AccessDeniedException _ -> "permission denied";
          default -> String.valueOf(failure.getMessage());
        };
    return new KeymineException(
        Thread.currentThread().isInterrupted() ? ErrorCode.CANCELLED : ErrorCode.SHARD_UNAVAILABLE,
        "Cannot read " + file + ": " + cause,
        failure);
  }

  /** Throws {@code LIMIT_EXCEEDED} above {@link TableSchema#MAX_COLUMN_COUNT}. */
  public static void checkColumnCount(Object source, int columnCount) {
    if (columnCount > TableSchema.MAX_COLUMN_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has %d columns, but the limit is %d"
              .formatted(source, columnCount, TableSchema.MAX_COLUMN_COUNT));
    }
  }
}
