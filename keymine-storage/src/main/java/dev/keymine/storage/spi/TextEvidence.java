package dev.keymine.storage.spi;

/**
 * What the bytes of a CSV file say about its character set. Equal text in two character sets has
 * different bytes, so a table must not have both kinds.
 *
 * @param hasUtf8 whether it has a multi-byte UTF-8 sequence
 * @param hasNonUtf8 whether it has a byte that is not part of a UTF-8 sequence
 */
public record TextEvidence(boolean hasUtf8, boolean hasNonUtf8) {
  public static final TextEvidence NONE = new TextEvidence(false, false);

  public TextEvidence merge(TextEvidence other) {
    return new TextEvidence(hasUtf8 || other.hasUtf8, hasNonUtf8 || other.hasNonUtf8);
  }
}
