/**
 * Decompresses Parquet's pages, and decodes their plain, run-length and bit-packed values.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.parquet.codec;
