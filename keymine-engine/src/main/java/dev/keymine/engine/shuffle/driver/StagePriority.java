package dev.keymine.engine.shuffle.driver;

/** Modifies the order in which stages get workers, which is otherwise that of their start. */
public enum StagePriority {
  /** Further stages wait for this one, so it is on the job's critical path. */
  CRITICAL,

  NORMAL,

  /** While a critical stage has waiting tasks, this one gets only the workers that are left. */
  DEFERRABLE
}
