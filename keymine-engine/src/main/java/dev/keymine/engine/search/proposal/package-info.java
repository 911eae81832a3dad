/** Proposes the rules that sampled rows satisfy, or nearly so. It runs on the driver. */
package dev.keymine.engine.search.proposal;
