/**
 * The adapters to Apache Ratis, some of which rely on its internals. No other package uses Ratis,
 * so an upgrade of Ratis is reviewed here.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.raft.ratis;
