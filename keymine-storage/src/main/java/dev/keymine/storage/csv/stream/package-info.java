/**
 * Turns a file into UTF-8 text: reads ahead, computes the checksum, decompresses and transcodes.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.csv.stream;
