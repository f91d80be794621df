package org.offpay.simulator.report;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** A set of measured values. Every figure of an empty set is 0. */
record SampleDistribution(double[] sortedValues) {
  static SampleDistribution of(DoubleStream values) {
    return new SampleDistribution(values.sorted().toArray());
  }

  double getQuantile(double fraction) {
    return sortedValues.length == 0
        ? 0
        : sortedValues[Math.max(0, (int) Math.ceil(fraction * sortedValues.length) - 1)];
  }

  Summary.Statistics computeStatistics() {
    return Summary.Statistics.of(
        Arrays.stream(sortedValues).average().orElse(0), this::getQuantile);
  }
}
