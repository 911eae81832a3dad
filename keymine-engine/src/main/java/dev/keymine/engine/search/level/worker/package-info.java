/** Runs the kernel on the records of a route, and compares minority rows on the shard holders. */
package dev.keymine.engine.search.level.worker;
