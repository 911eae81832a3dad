/**
 * The lattice of column sets: agree sets, the negative cover that they form, and the minimal
 * candidates that it does not refute. It does no I/O.
 *
 * <p>The cover and the enumeration run on the driver, and {@code CandidateTrie} on the reducers.
 */
package dev.keymine.lattice;
