/**
 * The benchmark of many users with small jobs.
 *
 * <p>Runs as a client of a cluster, and is not part of a release.
 */
package dev.keymine.testing.analysts;
