/** Finds maximal witnesses among a shard holder's own rows, without a shuffle. */
package dev.keymine.engine.search.witness.worker;
