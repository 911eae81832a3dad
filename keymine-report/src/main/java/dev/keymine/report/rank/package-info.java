/**
 * Ranks keys and dependencies for the summary and the exports.
 *
 * <p>Runs on coordinators and in the CLI.
 */
package dev.keymine.report.rank;
