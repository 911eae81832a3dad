/**
 * The benchmarks of single jobs and of the transport.
 *
 * <p>Runs beside the processes that it starts, and is not part of a release.
 */
package dev.keymine.testing.benchmark;
