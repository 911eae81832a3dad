/**
 * The result file, a stored format.
 *
 * <p>The driver writes it; coordinators and the CLI read it.
 */
package dev.keymine.report.file;
