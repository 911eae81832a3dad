/**
 * Groups of rows that agree on some columns: their refinement, and the comparison of their rows.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.validation.group;
