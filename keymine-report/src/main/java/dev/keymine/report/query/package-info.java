/**
 * Pages, subset lookups and top-k selection over the items of a result, without expanding all of
 * them.
 *
 * <p>Runs on coordinators and in the CLI.
 */
package dev.keymine.report.query;
