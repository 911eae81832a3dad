/**
 * Finds the pairs of rows that violate a list of candidates. Start at {@link
 * dev.keymine.kernel.level.CandidateRound}.
 */
package dev.keymine.kernel.level;
