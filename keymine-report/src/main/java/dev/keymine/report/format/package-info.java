/**
 * The output formats of a result: item listings, the summary text, and the SQL and dbt exports.
 *
 * <p>Runs on coordinators and in the CLI.
 */
package dev.keymine.report.format;
