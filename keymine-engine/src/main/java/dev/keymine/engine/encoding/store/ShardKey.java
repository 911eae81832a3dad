package dev.keymine.engine.encoding.store;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A shard of a snapshot. Keys are ordered by the snapshots' ids, which start with the time. */
public record ShardKey(String snapshotId, int shardIndex) implements Comparable<ShardKey> {
  private static final Pattern LABEL =
      Pattern.compile("(\\d{1,9})\\.(.+)" + Pattern.quote(ColumnFile.SUFFIX));

  /** Parses the result of {@link #formatLabel}, or throws {@code STATE_LOST}. */
  static ShardKey parseLabel(String label) {
    Matcher matcher = LABEL.matcher(label);
    if (!matcher.matches()) {
      throw new KeymineException(ErrorCode.STATE_LOST, "Cache file has invalid label=" + label);
    }
    return new ShardKey(matcher.group(2), Integer.parseInt(matcher.group(1)));
  }

  /** Returns the label of this shard's link to a column file. */
  String formatLabel() {
    return shardIndex + "." + snapshotId + ColumnFile.SUFFIX;
  }

  @Override
  public int compareTo(ShardKey other) {
    int order = snapshotId.compareTo(other.snapshotId);
    return order != 0 ? order : Integer.compare(shardIndex, other.shardIndex);
  }
}
