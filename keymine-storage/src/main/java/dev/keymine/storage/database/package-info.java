/**
 * Reads one shard of a database table into spools.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.database;
