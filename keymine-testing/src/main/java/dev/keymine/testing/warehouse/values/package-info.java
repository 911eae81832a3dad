/**
 * Draws and formats the values of generated columns, independently of any schema. Runs in the
 * generator.
 */
package dev.keymine.testing.warehouse.values;
