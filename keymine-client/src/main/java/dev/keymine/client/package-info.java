/**
 * The client of the HTTP API: it finds the leader, retries requests and resumes downloads.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.client;
