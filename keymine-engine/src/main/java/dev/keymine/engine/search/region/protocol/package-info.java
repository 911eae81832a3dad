/** The requests that make a reducer search a region on the records of a wave. */
package dev.keymine.engine.search.region.protocol;
