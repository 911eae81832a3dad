/**
 * The requests that make a reducer search a region on the records of a task, and that share agree
 * sets.
 */
package dev.keymine.engine.search.region.protocol;
