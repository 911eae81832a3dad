package dev.keymine.lattice;

/**
 * What the rows that repeat a value of a broken key are. The <em>content</em> of a row is its
 * profiled columns without generated ids and times. Result files store the names of these
 * constants.
 */
public enum RepeatedRows {
  /**
   * They were not examined, have too little content to tell, or differ in an id or in what may be a
   * time. Also for any other rule.
   */
  UNKNOWN,
  /** All rows of each value are equal, apart from times. */
  DUPLICATES,
  /** No two rows of a value have the same content. */
  DIFFERENT,
  /** Some have the same content, and others differ. */
  MIXED
}
