/** The request for maximal witnesses among a worker's own rows. */
package dev.keymine.engine.search.witness.protocol;
