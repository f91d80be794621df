package org.offpay.bench.plan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.offpay.bench.workload.Workload;

/**
 * The payees of one generator. All generators pay the busiest ones, which only the merge can check.
 * The others are dealt out in turn, so each is registered, paid and checked by one generator.
 *
 * @param sharedCount payees below this index are the same for all generators
 * @param weights each payee's share of this generator's payments
 */
public record PayeeShare(int sharedCount, double[] weights) {
  /**
   * The most by which dealing may shift a generator's payments between its own payees and others'.
   */
  private static final double MAX_IMBALANCE = 0.01;

  /** With fewer for each generator, one payee more or less would distort the skew. */
  private static final int MIN_OWN_PAYEE_COUNT = 10;

  /** Returns every payee of {@code workload}, for a generator that runs alone. */
  public static PayeeShare ofAll(Workload workload) {
    List<Double> hotShares = workload.payeeCount() == 1 ? List.of() : workload.hotPayeeShares();
    int hotCount = hotShares.size();
    double exponent = workload.payeeZipfExponent();
    double zipfShare = Math.max(0, 1 - hotShares.stream().mapToDouble(Double::doubleValue).sum());
    double zipfScale =
        zipfShare
            / WeightedSampler.createZipf(workload.payeeCount() - hotCount, exponent)
                .getTotalWeight();
    double[] weights = new double[workload.payeeCount()];
    Arrays.setAll(
        weights,
        index ->
            index < hotCount
                ? hotShares.get(index)
                : zipfScale * WeightedSampler.computeZipfWeight(index - hotCount, exponent));
    return new PayeeShare(0, weights);
  }

  public static PayeeShare ofGenerator(Workload workload, int generatorIndex, int generatorCount) {
    double[] all = ofAll(workload).weights;
    if (generatorCount == 1) {
      return new PayeeShare(0, all);
    }
    int sharedCount = Math.max(1, workload.hotPayeeShares().size());
    while (sharedCount < all.length
        && all[sharedCount] - all[all.length - 1] > MAX_IMBALANCE / generatorCount) {
      sharedCount++;
    }
    if (all.length - sharedCount < MIN_OWN_PAYEE_COUNT * generatorCount) {
      return new PayeeShare(all.length, all);
    }
    double[] own =
        IntStream.iterate(
                sharedCount + generatorIndex,
                rank -> rank < all.length,
                rank -> rank + generatorCount)
            .mapToDouble(rank -> all[rank])
            .toArray();
    double ownWeight = Arrays.stream(own).sum();
    double scale =
        ownWeight == 0 ? 0 : Arrays.stream(all, sharedCount, all.length).sum() / ownWeight;
    return new PayeeShare(
        sharedCount,
        DoubleStream.concat(
                Arrays.stream(all, 0, sharedCount),
                Arrays.stream(own).map(weight -> weight * scale))
            .toArray());
  }
}
