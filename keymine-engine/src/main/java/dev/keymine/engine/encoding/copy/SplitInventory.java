package dev.keymine.engine.encoding.copy;

import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which workers can send each segment of one encoding. Immutable. */
public final class SplitInventory {
  private final SegmentLayout layout;
  private final Map<String, Set<Integer>> splitIdsByWorker = new TreeMap<>();
  private final List<Set<String>> holdersByPosition;
  private final BitSet copiedPositions = new BitSet();
  private final Map<String, String> hostsByWorker = new HashMap<>();
  private final boolean hasSeveralHosts;

  /** Takes each worker for a host of its own. */
  public SplitInventory(SegmentLayout layout, Map<String, StoredSplits> splitsByWorker) {
    this(layout, splitsByWorker, UnaryOperator.identity());
  }

  /** {@code getHost} returns a name that the workers of one machine share. */
  public SplitInventory(
      SegmentLayout layout,
      Map<String, StoredSplits> splitsByWorker,
      UnaryOperator<String> getHost) {
    this.layout = layout;
    holdersByPosition =
        Stream.<Set<String>>generate(TreeSet::new).limit(layout.getSegmentCount()).toList();
    splitsByWorker.keySet().forEach(id -> hostsByWorker.put(id, getHost.apply(id)));
    hasSeveralHosts = Set.copyOf(hostsByWorker.values()).size() > 1;
    splitsByWorker.forEach((workerId, splits) -> {
      splitIdsByWorker.put(workerId, Set.copyOf(splits.splitIds()));
      for (int splitId : splits.splitIds()) {
        for (int position : layout.listPositions(splitId)) {
          holdersByPosition.get(position).add(workerId);
          if (SplitIds.isSegment(splitId)) {
            copiedPositions.set(position);
          }
        }
      }
    });
  }

  public SegmentLayout getLayout() {
    return layout;
  }

  /** Returns the workers that answered, with or without splits. */
  public Set<String> getWorkerIds() {
    return splitIdsByWorker.keySet();
  }

  /** Returns the workers that have the segment at {@code position}, or its whole shard. */
  public Set<String> getHolderIds(int position) {
    return holdersByPosition.get(position);
  }

  public boolean hasWholeShard(String workerId, int shardIndex) {
    return splitIdsByWorker.getOrDefault(workerId, Set.of()).contains(shardIndex);
  }

  /** Returns the workers that have all of a shard, that of its first location first. */
  public List<String> listWholeHolderIds(int shardIndex) {
    return getHolderIds(layout.listPositions(shardIndex)[0]).stream()
        .filter(id -> hasWholeShard(id, shardIndex))
        .sorted(Comparator.comparing(id -> !id.equals(layout.getFirstWorkerId(shardIndex))))
        .toList();
  }

  public boolean coversShard(int shardIndex) {
    return Arrays.stream(layout.listPositions(shardIndex))
        .noneMatch(position -> getHolderIds(position).isEmpty());
  }

  public boolean coversAllShards() {
    return holdersByPosition.stream().noneMatch(Set::isEmpty);
  }

  /** A replica of the whole shard does not suffice, since it would double that worker's rows. */
  boolean isProtected(int position) {
    return isCopied(position) && isRedundant(getHolderIds(position));
  }

  /** Returns whether two workers have the segment, and at least one of them as a copy. */
  boolean isCopied(int position) {
    return copiedPositions.get(position) && getHolderIds(position).size() > 1;
  }

  /** Returns whether {@code holderIds} span two hosts, or are two workers of the only host. */
  boolean isRedundant(Collection<String> holderIds) {
    return hasSeveralHosts
        ? holderIds.stream().map(hostsByWorker::get).distinct().count() > 1
        : holderIds.size() > 1;
  }

  /** Returns the rows whose holders are {@linkplain #isRedundant redundant}. */
  public long countRedundantRows() {
    return IntStream.range(0, layout.getSegmentCount())
        .filter(position -> isRedundant(getHolderIds(position)))
        .mapToLong(layout::countRowsAt)
        .sum();
  }
}
