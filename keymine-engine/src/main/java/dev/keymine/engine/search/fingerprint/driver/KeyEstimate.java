package dev.keymine.engine.search.fingerprint.driver;

/**
 * What a sample says about the keys of a check.
 *
 * @param distinctCount an estimate for the whole table
 * @param repeatedRowCount the sampled rows that share their key with another
 */
public record KeyEstimate(double distinctCount, int sampleRowCount, int repeatedRowCount) {}
