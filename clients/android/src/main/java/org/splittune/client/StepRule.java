package org.splittune.client;

/** Turns the scalar of each ack, in sequence order, into a coefficient (docs/protocol.md, "Update rule"). */
@SuppressWarnings("strictfp")
final strictfp class StepRule {

  private static final int DECAY_INTERVAL_STEPS = 512;

  private final double initialStepSize;
  private final double windowSteps;
  private final double decayStartSteps;
  private final double decayEndSteps;
  private double meanSquare;
  private int sequence;

  StepRule(Manifest manifest) {
    initialStepSize = manifest.getSetting("step_ratio") * manifest.getSetting("epsilon");
    windowSteps = manifest.getSetting("scalar_window_steps");
    decayStartSteps = manifest.getSetting("decay_start_steps");
    decayEndSteps = manifest.getSetting("decay_end_steps");
  }

  int getSequence() {
    return sequence;
  }

  /** Advances to the next sequence, and returns its coefficient. */
  float takeCoefficient(double scalar) {
    sequence++;
    meanSquare = meanSquare + (scalar * scalar - meanSquare) / Math.min(sequence, windowSteps);
    double stepSize = initialStepSize * Math.sqrt(decayStartSteps / getHorizon());
    double raw = meanSquare <= 0 ? 0 : -stepSize * (scalar / Math.sqrt(meanSquare));
    return (float) (Math.rint(raw * 0x1p24) / 0x1p24);
  }

  boolean isDecayDue() {
    return sequence % DECAY_INTERVAL_STEPS == 0 && sequence > decayStartSteps;
  }

  float getDecayFactor() {
    return (float) ((1 - Math.sqrt(getHorizon() / (getHorizon() + DECAY_INTERVAL_STEPS))) * 0x1p24);
  }

  private double getHorizon() {
    return Math.min(Math.max(sequence, decayStartSteps), decayEndSteps);
  }
}
