package dev.keymine.common;

/** One job's access to the memory pool. Memory is reserved before it is allocated. */
public interface Memory {
  /** Reserves {@code bytes} without waiting for other jobs, or throws {@code MEMORY_EXHAUSTED}. */
  void reserve(long bytes);

  void release(long bytes);

  /** Returns the size of the whole pool. */
  long getCapacityBytes();
}
