package dev.keymine.engine.shuffle.driver;

/** Modifies the order in which stages get workers, which is otherwise that of their start. */
public enum StagePriority {
  /** A step of a chain of small stages, which takes long unless each gets workers at once. */
  CRITICAL,

  /** Critical stages follow this one. It keeps its position. */
  PREPARATORY,

  NORMAL,

  /** It comes last while a critical or preparatory stage has waiting tasks. */
  DEFERRABLE
}
