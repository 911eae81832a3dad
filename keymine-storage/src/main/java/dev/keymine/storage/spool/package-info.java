/**
 * The file format in which a worker stores the rows that it has read from a database.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.spool;
