/**
 * Reads, combines, sends and compares the values of several tables.
 *
 * <p>Runs on workers.
 */
package dev.keymine.engine.join.worker;
