/**
 * The requests by which the values of several tables are compared, and the form of those values.
 *
 * <p>Sent from the driver to workers.
 */
package dev.keymine.engine.join.protocol;
