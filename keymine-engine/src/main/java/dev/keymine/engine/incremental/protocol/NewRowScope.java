package dev.keymine.engine.incremental.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The rows of a shuffle that needs only the pairs with a new row.
 *
 * @param keyFilter contains each key that a new row shares with an old one, so that senders drop
 *     the other old rows; null to send all rows
 */
public record NewRowScope(NewRows newRows, @Nullable KeyFilter keyFilter) {
  public NewRowScope selectSplits(int[] splitIds) {
    return new NewRowScope(newRows.selectSplits(splitIds), keyFilter);
  }
}
