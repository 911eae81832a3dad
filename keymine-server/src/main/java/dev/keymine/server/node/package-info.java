/**
 * Assembles a coordinator or a worker from its components, and closes them.
 *
 * <p>Runs once in each node process.
 */
package dev.keymine.server.node;
