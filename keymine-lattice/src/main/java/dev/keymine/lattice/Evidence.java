package dev.keymine.lattice;

/**
 * The outcome of trials in which a rule could have been violated, beside the outcome that chance
 * predicts. journal/real-rules.md derives it.
 *
 * @param trialCount the number of independent trials
 * @param observedRate the share of the trials that violate the rule
 * @param expectedRate the share that would violate it by chance
 */
public record Evidence(double trialCount, double observedRate, double expectedRate) {
  /** A real rule has at most this share of the violations that chance predicts. */
  public static final double MAX_VIOLATION_RATIO = 0.15;

  /** With this margin, 1 in 20 tables has an accidental rule of a given size that passes. */
  private static final double LOG_MARGIN = 3;

  /** Returns the surprise that no rule with {@code lhsSize} of the columns reaches by chance. */
  public static double computeThreshold(int columnCount, int lhsSize) {
    double logLhsCount = 0;
    for (int i = 0; i < lhsSize; i++) {
      logLhsCount += Math.log(Math.max(1, (columnCount - i) / (i + 1.0)));
    }
    return logLhsCount + LOG_MARGIN;
  }

  /** Returns the Chernoff bound on -ln of the probability of so few violations by chance. */
  public double computeSurprise() {
    if (!(observedRate < expectedRate)) {
      return 0;
    }
    // No trial fails for certain, however unlike its values are.
    double rate = Math.max(observedRate, Math.min(expectedRate, trialCount / (trialCount + 1)));
    return trialCount
        * ((observedRate == 0 ? 0 : observedRate * Math.log(observedRate / rate))
            + (1 - observedRate) * (Math.log1p(-observedRate) - Math.log1p(-rate)));
  }

  /** Returns whether the violations are both far fewer and significantly fewer than predicted. */
  public boolean rejectsChance(double threshold) {
    return observedRate <= MAX_VIOLATION_RATIO * expectedRate && computeSurprise() >= threshold;
  }
}
