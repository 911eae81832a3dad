/**
 * Parses a shard file once, into a lossless form from which any run can compute codes.
 *
 * <p>Runs on the worker that holds the shard.
 */
package dev.keymine.engine.encoding.staging;
