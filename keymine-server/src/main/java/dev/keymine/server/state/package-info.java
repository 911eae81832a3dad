/**
 * The replicated state of users, workers, snapshots and jobs, and the commands that change it. The
 * component names of its records are the stored format.
 *
 * <p>Runs on every coordinator, deterministically.
 */
package dev.keymine.server.state;
