/**
 * Utilities that the tests of several modules share.
 *
 * <p>Runs only in tests.
 */
package dev.keymine.testsupport;
