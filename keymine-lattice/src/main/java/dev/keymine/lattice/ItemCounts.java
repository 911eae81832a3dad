package dev.keymine.lattice;

/** Numbers of expanded items. Each saturates at {@link Long#MAX_VALUE}. */
public record ItemCounts(long keyCount, long dependencyCount) {
  public static final ItemCounts ZERO = new ItemCounts(0, 0);

  public ItemCounts add(ItemCounts other) {
    return new ItemCounts(
        ItemCounter.addSaturated(keyCount, other.keyCount),
        ItemCounter.addSaturated(dependencyCount, other.dependencyCount));
  }
}
