package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.ShardGrouping.ScannedFile;
import java.util.List;

/** Refuses a table in two character sets, in which equal text would compare as different. */
final class CharacterSetCheck {
  private CharacterSetCheck() {}

  static void checkAgreement(List<ScannedFile> files) {
    ScannedFile utf8File = null;
    ScannedFile otherFile = null;
    for (ScannedFile file : files) {
      utf8File = file.scan().textEvidence().hasUtf8() ? file : utf8File;
      otherFile = file.scan().textEvidence().hasNonUtf8() ? file : otherFile;
      if (utf8File != null && otherFile != null) {
        throw new KeymineException(
            ErrorCode.INVALID_INPUT,
            "%s has text that is not UTF-8, but %s has UTF-8 text; convert the files to one character set, or pass --encoding if they already have one"
                .formatted(otherFile.formatLocation(), utf8File.formatLocation()));
      }
    }
  }
}
