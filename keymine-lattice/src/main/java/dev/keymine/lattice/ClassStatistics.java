package dev.keymine.lattice;

/**
 * How the values of one class of equivalent columns repeat. The rates come from a sample, and err
 * low where it has few pairs.
 *
 * @param distinctCount as {@link LhsStatistics#distinctCount}
 * @param agreeRate the share of all pairs of rows that agree on the class
 * @param comparedPairCount the sampled pairs that {@code violationRates} rest on
 * @param violationRates by class, the share of all pairs that agree on this class and differ on
 *     that one; empty for a very wide table
 */
public record ClassStatistics(
    long distinctCount,
    boolean exact,
    float agreeRate,
    int comparedPairCount,
    float[] violationRates) {}
