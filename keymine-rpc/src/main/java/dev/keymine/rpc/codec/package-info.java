/**
 * The binary encoding of requests and replies, derived from their record types.
 *
 * <p>Runs on every node.
 */
package dev.keymine.rpc.codec;
