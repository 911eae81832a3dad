/**
 * Simple profilers that share no code with the engine, and give the expected results.
 *
 * <p>Runs in tests and in {@code bin/check-items}.
 */
package dev.keymine.testing.reference;
