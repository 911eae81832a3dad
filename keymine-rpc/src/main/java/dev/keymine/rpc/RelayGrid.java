package dev.keymine.rpc;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Workers in a square grid, row by row. A message moves along its sender's row to a relay in the
 * target's column, and then along that column.
 *
 * <p>No connection carries both first and second hops. A relay's forwarded request therefore never
 * waits for flow control behind first hops that depend on it.
 */
public final class RelayGrid {
  private final List<String> workerIds;
  private final Map<String, Integer> indexByWorkerId = new HashMap<>();
  private final int columnCount;

  public RelayGrid(List<String> workerIds) {
    this.workerIds = workerIds;
    columnCount = (int) Math.ceil(Math.sqrt(workerIds.size()));
    for (String workerId : workerIds) {
      indexByWorkerId.put(workerId, indexByWorkerId.size());
    }
  }

  public int getColumnIndex(String workerId) {
    return getIndex(workerId) % columnCount;
  }

  /** Returns the relay of each column for {@code senderId}, which need not be in the grid. */
  public List<String> listRelayIds(String senderId) {
    int senderIndex = getIndex(senderId);
    String[] relayIds = new String[columnCount];
    for (int column = 0; column < columnCount; column++) {
      int index = senderIndex / columnCount * columnCount + column;
      // The senders of an incomplete last row borrow relays, each from another row.
      int fullRowCount = workerIds.size() / columnCount;
      int borrowedIndex = senderIndex % columnCount % fullRowCount * columnCount + column;
      relayIds[column] = workerIds.get(index < workerIds.size() ? index : borrowedIndex);
    }
    return List.of(relayIds);
  }

  private int getIndex(String workerId) {
    return indexByWorkerId.getOrDefault(
        workerId, Math.floorMod(workerId.hashCode(), workerIds.size()));
  }
}
