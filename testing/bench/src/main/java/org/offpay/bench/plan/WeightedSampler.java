package org.offpay.bench.plan;

import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** Draws an index with probability proportional to its weight. */
public final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(int count, IntToDoubleFunction weightOfIndex) {
    cumulativeWeights = new double[count];
    double totalWeight = 0;
    for (int index = 0; index < count; index++) {
      totalWeight += weightOfIndex.applyAsDouble(index);
      cumulativeWeights[index] = totalWeight;
    }
  }

  /** Creates a sampler in which index 0 is the most frequent; exponent 0 is uniform. */
  public static WeightedSampler createZipf(int count, double exponent) {
    return new WeightedSampler(count, index -> computeZipfWeight(index, exponent));
  }

  static double computeZipfWeight(int index, double exponent) {
    return Math.pow(index + 1, -exponent);
  }

  double getTotalWeight() {
    return cumulativeWeights.length == 0 ? 0 : cumulativeWeights[cumulativeWeights.length - 1];
  }

  public double getProbability(int index) {
    double previousWeight = index == 0 ? 0 : cumulativeWeights[index - 1];
    return (cumulativeWeights[index] - previousWeight) / getTotalWeight();
  }

  /** Returns the first index whose cumulative weight exceeds a uniform draw. */
  public int drawIndex(RandomGenerator random) {
    double target = random.nextDouble(getTotalWeight());
    int low = 0;
    int high = cumulativeWeights.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulativeWeights[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
