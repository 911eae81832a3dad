package dev.keymine.report.query;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Retains the {@code capacity} smallest of the elements offered. */
public final class TopK<T> {
  private final int capacity;
  private final Comparator<T> order;
  private final PriorityQueue<T> largestFirst;

  public TopK(int capacity, Comparator<T> order) {
    this.capacity = capacity;
    this.order = order;
    largestFirst = new PriorityQueue<>(order.reversed());
  }

  /** Returns the element that a new one must precede, or null while there is free capacity. */
  public @Nullable T getThreshold() {
    return largestFirst.size() < capacity ? null : largestFirst.peek();
  }

  public void offer(T element) {
    T threshold = getThreshold();
    if (threshold == null || order.compare(element, threshold) < 0) {
      largestFirst.add(element);
    }
    if (largestFirst.size() > capacity) {
      largestFirst.remove();
    }
  }

  public void offerAll(TopK<T> other) {
    other.largestFirst.forEach(this::offer);
  }

  public List<T> toSortedList() {
    return largestFirst.stream().sorted(order).toList();
  }
}
