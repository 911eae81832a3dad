/**
 * What all modules share: error codes, the fair compute pool, blocking calls, backoff and hashing.
 *
 * <p>Runs in every process.
 */
package dev.keymine.common;
