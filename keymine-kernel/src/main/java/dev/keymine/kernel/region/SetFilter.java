package dev.keymine.kernel.region;

/**
 * Accepts a set that has, of the {@code fixed} columns, exactly the {@code path}, lacks a member of
 * {@code rhs}, and has a {@code required} column. Immutable.
 */
final class SetFilter {
  final long[] path;
  final long[] fixed;
  final long[] rhs;

  /** The union of the words of those columns. With the key bit, a set needs none of them. */
  final long required;

  SetFilter(long[] path, long[] fixed, long[] rhs, long required) {
    this.path = path;
    this.fixed = fixed;
    this.rhs = rhs;
    this.required = required;
  }

  /** Returns a filter for sets of one word that have all of {@code columns}, agreeing or not. */
  SetFilter ignoreAgreement(long columns) {
    return new SetFilter(
        path,
        new long[] {path[0] | (fixed[0] & ~columns)},
        (rhs[0] & columns) == 0 ? rhs : new long[] {SetBuffer.KEY_SET},
        required);
  }

  /** Returns 1 if set {@code index} of the word-major {@code sets} is accepted, and otherwise 0. */
  int countMatch(long[][] sets, int index) {
    long mismatched = 0;
    long differing = 0;
    long union = SetBuffer.KEY_SET;
    for (int w = 0; w < path.length; w++) {
      long set = sets[w][index];
      mismatched |= (set & fixed[w]) ^ path[w];
      differing |= rhs[w] & ~set;
      union |= set;
    }
    return countMatch(mismatched, differing, union & required);
  }

  /** Returns 1 if only {@code mismatched} is zero, and otherwise 0, without a branch. */
  static int countMatch(long mismatched, long differing, long agreeing) {
    return (int)
        ((~(mismatched | -mismatched) & (differing | -differing) & (agreeing | -agreeing)) >>> 63);
  }
}
