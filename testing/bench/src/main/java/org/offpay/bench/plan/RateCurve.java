package org.offpay.bench.plan;

import java.util.List;
import org.offpay.bench.workload.Workload.Phase;

/** The evenly spaced upload slots of a workload's phases, numbered from 0. */
final class RateCurve {
  private static final double ROUNDING_TOLERANCE = 1e-6;

  private final List<Phase> phases;
  private int cursorPhase;
  private double cursorStartSeconds;
  private double cursorFirstSlot;

  RateCurve(List<Phase> phases) {
    this.phases = phases;
  }

  int countSlotsBefore(double seconds) {
    double slotCount = 0;
    double remainingSeconds = seconds;
    for (int index = 0; index < phases.size() && remainingSeconds > 0; index++) {
      Phase phase = phases.get(index);
      slotCount += Math.min(remainingSeconds, phase.durationSeconds()) * phase.uploadsPerSecond();
      remainingSeconds -= phase.durationSeconds();
    }
    return (int) Math.ceil(slotCount - ROUNDING_TOLERANCE);
  }

  /** Returns the time of a slot. Successive calls must not decrease {@code slot}. */
  long getSlotMicros(int slot) {
    while (true) {
      Phase phase = phases.get(cursorPhase);
      double slotCount = phase.durationSeconds() * phase.uploadsPerSecond();
      if (slot < cursorFirstSlot + slotCount - ROUNDING_TOLERANCE / 2) {
        double seconds = cursorStartSeconds + (slot - cursorFirstSlot) / phase.uploadsPerSecond();
        return Math.round(seconds * 1e6);
      }
      cursorPhase++;
      cursorStartSeconds += phase.durationSeconds();
      cursorFirstSlot += slotCount;
    }
  }
}
