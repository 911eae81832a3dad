/**
 * Counts the groups and rows that violate one key or dependency.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.rule.worker;
