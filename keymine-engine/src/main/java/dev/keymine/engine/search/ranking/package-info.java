/**
 * The driver's measurements after the search, by which real items are told from accidental ones.
 */
package dev.keymine.engine.search.ranking;
