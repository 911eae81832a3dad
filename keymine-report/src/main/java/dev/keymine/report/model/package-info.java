/**
 * A result as blocks of items whose equivalent columns are still merged, with its filters and
 * checksum. {@code ResultReader} is the input of every other report package.
 *
 * <p>Runs wherever a result is read: in the driver, on coordinators and in the CLI.
 */
package dev.keymine.report.model;
