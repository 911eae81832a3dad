/**
 * The driver's side of the rounds of a region: it feeds the reducers with agree sets, and adds
 * their reports to the cover.
 */
package dev.keymine.engine.search.region.round;
