/**
 * Reads Parquet files, and converts their values to the bytes that are compared.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.parquet;
