/** The search of a region of the lattice on a reducer's rows, which lists no candidates. */
package dev.keymine.kernel.region;
