/** The reducer's side of a round: it keeps the tasks, and runs the kernel on a wave. */
package dev.keymine.engine.search.region.worker;
