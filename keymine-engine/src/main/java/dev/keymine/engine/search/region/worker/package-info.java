/**
 * The reducer's side of a round: it keeps a region's agree sets and plans, and runs the kernel on a
 * task.
 */
package dev.keymine.engine.search.region.worker;
