/**
 * The model of workers, failures, placement and memory that the scan, the encoding and the search
 * share.
 *
 * <p>Runs on every node that leads others: the leader, the controller of an encoding, and the
 * driver.
 */
package dev.keymine.engine.cluster;
