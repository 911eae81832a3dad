/**
 * Lists the minimal left-hand sides that a negative cover does not refute. It runs on the driver
 * and on workers, one region at a time.
 */
package dev.keymine.lattice.enumeration;
