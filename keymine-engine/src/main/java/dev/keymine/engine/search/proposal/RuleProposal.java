package dev.keymine.engine.search.proposal;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;

/**
 * A key or dependency that few sampled pairs violate. It proves nothing about the table.
 *
 * @param rhsBit {@link ItemBlock#KEY_BIT} for a key
 * @param pairCount the compared pairs, which agree on {@code lhs} or, for a key, on all its columns
 *     but one
 * @param violationCount those of them that violate the rule
 * @param expectedViolationCount the violations to expect if one column of {@code lhs} added nothing
 */
public record RuleProposal(
    ColumnSet lhs, int rhsBit, int pairCount, int violationCount, double expectedViolationCount) {}
