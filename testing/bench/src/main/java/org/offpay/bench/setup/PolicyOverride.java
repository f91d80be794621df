package org.offpay.bench.setup;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.Polling;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.plan.PaymentSampler;
import org.offpay.bench.workload.Workload;
import org.offpay.client.BankCalls;

/** Widens the bank's policy if a workload needs that, and restores it when closed. */
public final class PolicyOverride implements AutoCloseable {
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(60);

  /** With this many probes per gateway, a given one is missed with a probability below 1e-6. */
  private static final int PROBES_PER_GATEWAY = 15;

  private final BankConnection connection;
  private final Policy original;
  private final Policy required;

  /** Applies the policy that {@code workload} needs; a null {@code retention} keeps the bank's. */
  public PolicyOverride(
      BankConnection connection, Workload workload, @Nullable Duration retention) {
    this.connection = connection;
    original = fetchPolicy(connection).policy();
    Policy widened =
        isSufficient(original.allowanceLimits(), workload)
            ? original
            : original.withAllowanceLimits(AllowanceLimits.UNRESTRICTED);
    if (workload.expiringAllowances().fraction() > 0) {
      widened = widened.withExpiryMarginMillis(Math.round(workload.expiryMarginSeconds() * 1_000));
    }
    required = retention == null ? widened : widened.withRetentionMillis(retention.toMillis());
    replacePolicy(original, required);
  }

  public static VersionedPolicy fetchPolicy(BankConnection connection) {
    return connection.callBank(BankCalls.getPolicy()).value();
  }

  @Override
  public void close() {
    replacePolicy(required, original);
  }

  private static boolean isSufficient(AllowanceLimits limits, Workload workload) {
    long serialCount = Math.max(2, workload.serialsPerAllowance());
    return workload.expiringAllowances().fraction() == 0
        && limits.maxPaymentAmount() >= PaymentSampler.MAX_AMOUNT
        && limits.maxCeiling() >= serialCount * PaymentSampler.MAX_AMOUNT
        && limits.serialCount().min() <= workload.serialsPerAllowance()
        && limits.serialCount().max() >= serialCount;
  }

  /** Leaves the policy alone if an operator has changed it from {@code expected}. */
  private void replacePolicy(Policy expected, Policy replacement) {
    if (expected.equals(replacement)) {
      return;
    }
    VersionedPolicy current = fetchPolicy(connection);
    if (current.policy().equals(expected)) {
      // An absent margin would leave the current one unchanged.
      Policy update =
          expected.expiryMarginMillis() == null
              ? replacement
              : replacement.withExpiryMarginMillis(replacement.getEffectiveExpiryMarginMillis());
      connection.callBank(BankCalls.updatePolicy(current.version(), update));
      Polling.waitForValue(ADOPTION_TIMEOUT, () -> replacement, this::findStaleLimits);
    }
  }

  private Optional<String> findStaleLimits(Policy policy) {
    return IntStream.range(0, PROBES_PER_GATEWAY * connection.getTopology().gateways().size())
        .mapToObj(probe -> connection.fetchBankInfo().allowanceLimits())
        .filter(limits -> !limits.equals(policy.allowanceLimits()))
        .map(limits -> "a gateway still applies " + limits)
        .findFirst();
  }
}
