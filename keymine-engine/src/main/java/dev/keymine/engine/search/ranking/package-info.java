/**
 * The distinct counts after the search, for summaries and exports. Only {@code ValueMarker} runs on
 * the workers.
 */
package dev.keymine.engine.search.ranking;
