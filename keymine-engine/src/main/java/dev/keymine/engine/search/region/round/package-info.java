/**
 * The driver's side of a round: it sends a region with its agree sets to the reducers of a wave,
 * and adds their replies to the cover.
 */
package dev.keymine.engine.search.region.round;
