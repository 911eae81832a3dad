/**
 * Executes the steps of an encoding run: turns staged shards into codes by calling the dictionary
 * owners, and copies the result to replicas.
 *
 * <p>Runs on every worker.
 */
package dev.keymine.engine.encoding.worker;
