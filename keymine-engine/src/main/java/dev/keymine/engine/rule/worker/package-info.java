/** Counts the groups and rows that violate one key or dependency, on the reducers. */
package dev.keymine.engine.rule.worker;
