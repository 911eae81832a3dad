/**
 * The types that every input format shares: snapshots, shards, schemas, and the reader that returns
 * batches of rows.
 *
 * <p>Readers run on workers; coordinators store the records.
 */
package dev.keymine.storage.spi;
