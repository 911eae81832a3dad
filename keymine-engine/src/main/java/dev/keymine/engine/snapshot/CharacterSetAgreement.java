package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.ShardGrouping.ScannedFile;
import dev.keymine.storage.spi.TextEvidence;
import java.util.List;

/** Refuses files in two character sets, in which equal text would compare as different. */
final class CharacterSetAgreement {
  private CharacterSetAgreement() {}

  static void checkAgreement(List<ScannedFile> files) {
    ScannedFile utf8File = null;
    ScannedFile otherFile = null;
    for (ScannedFile file : files) {
      TextEvidence evidence = file.scan().textEvidence();
      if (evidence.hasUtf8() && otherFile != null) {
        checkSameContent(otherFile, file);
      }
      if (evidence.hasNonUtf8() && utf8File != null) {
        checkSameContent(file, utf8File);
      }
      utf8File = evidence.hasUtf8() ? file : utf8File;
      otherFile = evidence.hasNonUtf8() ? file : otherFile;
    }
  }

  /** A file that may have either character set agrees with its own replicas. */
  private static void checkSameContent(ScannedFile otherFile, ScannedFile utf8File) {
    if (!otherFile.scan().checksum().equals(utf8File.scan().checksum())) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "%s has text that is not UTF-8, but %s has UTF-8 text; convert the files to one character set, or pass --encoding if they already have one"
              .formatted(otherFile.formatLocation(), utf8File.formatLocation()));
    }
  }
}
