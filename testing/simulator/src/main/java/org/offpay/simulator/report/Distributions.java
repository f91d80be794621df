package org.offpay.simulator.report;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.offpay.simulator.result.PaymentTrace;
import org.offpay.simulator.result.SimulationResult;

/** The distributions of a run. Those of payments cover the accepted ones that got a verdict. */
record Distributions(
    List<PaymentTrace> payments,
    SampleDistribution settlementMinutes,
    SampleDistribution notificationMinutes,
    SampleDistribution copyCounts,
    SampleDistribution radioKilobytes) {
  static Distributions of(SimulationResult result) {
    List<PaymentTrace> accepted =
        result.payments().stream()
            .filter(trace -> trace.acceptedSeconds() != PaymentTrace.NEVER)
            .toList();
    return new Distributions(
        accepted,
        computeDelayMinutes(accepted, PaymentTrace::decidedSeconds),
        computeDelayMinutes(accepted, PaymentTrace::knownSeconds),
        SampleDistribution.of(accepted.stream().mapToDouble(PaymentTrace::copyCount)),
        SampleDistribution.of(
            Arrays.stream(result.radioBytesByPhone())
                .mapToDouble(byteCount -> byteCount / 1000.0)));
  }

  double computeFraction(Predicate<PaymentTrace> condition) {
    return payments.stream().filter(condition).count() / (double) Math.max(1, payments.size());
  }

  private static SampleDistribution computeDelayMinutes(
      List<PaymentTrace> traces, ToLongFunction<PaymentTrace> endSeconds) {
    return SampleDistribution.of(
        traces.stream()
            .filter(trace -> endSeconds.applyAsLong(trace) != PaymentTrace.NEVER)
            .mapToDouble(
                trace -> (endSeconds.applyAsLong(trace) - trace.acceptedSeconds()) / 60.0));
  }
}
