/** Conditions, orderings and column types that users write, and their evaluation on values. */
package dev.keymine.storage.expression;
