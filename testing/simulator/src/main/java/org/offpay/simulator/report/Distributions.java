package org.offpay.simulator.report;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.offpay.simulator.result.PaymentTrace;
import org.offpay.simulator.result.RunResult;

/** The distributions of a run. Those of payments cover the accepted ones that got a verdict. */
record Distributions(
    List<PaymentTrace> payments,
    Distribution settlementMinutes,
    Distribution notificationMinutes,
    Distribution copyCounts,
    Distribution radioKilobytes) {
  static Distributions of(RunResult result) {
    List<PaymentTrace> accepted =
        result.payments().stream()
            .filter(trace -> trace.acceptedSeconds() != PaymentTrace.NEVER)
            .toList();
    return new Distributions(
        accepted,
        computeDelayMinutes(accepted, PaymentTrace::decidedSeconds),
        computeDelayMinutes(accepted, PaymentTrace::knownSeconds),
        Distribution.of(accepted.stream().mapToDouble(PaymentTrace::copyCount)),
        Distribution.of(
            Arrays.stream(result.radioBytesByPhone())
                .mapToDouble(byteCount -> byteCount / 1000.0)));
  }

  double computeFraction(Predicate<PaymentTrace> condition) {
    return payments.stream().filter(condition).count() / (double) Math.max(1, payments.size());
  }

  private static Distribution computeDelayMinutes(
      List<PaymentTrace> traces, ToLongFunction<PaymentTrace> endSeconds) {
    return Distribution.of(
        traces.stream()
            .filter(trace -> endSeconds.applyAsLong(trace) != PaymentTrace.NEVER)
            .mapToDouble(
                trace -> (endSeconds.applyAsLong(trace) - trace.acceptedSeconds()) / 60.0));
  }
}
