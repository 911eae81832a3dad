/**
 * The driver's requests for close pairs among each worker's own rows. They refute, and prove
 * nothing.
 */
package dev.keymine.engine.search.witness.driver;
