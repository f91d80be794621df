package org.offpay.gateway;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import org.offpay.crypto.batch.BatchVerifier;

/** Meters of the verification of payers' signatures. */
final class SignatureMetrics {
  private static final String SIGNATURES = "offpay.gateway.signatures";

  private SignatureMetrics() {}

  static void registerMeters(MeterRegistry registry, BatchVerifier verifier) {
    FunctionCounter.builder(SIGNATURES, verifier, BatchVerifier::getBatchedCount)
        .tag("verifier", "batch")
        .register(registry);
    FunctionCounter.builder(SIGNATURES, verifier, BatchVerifier::getLibraryCount)
        .tag("verifier", "library")
        .register(registry);
    for (BatchVerifier.State state : BatchVerifier.State.values()) {
      Gauge.builder(
              "offpay.gateway.batch.verifier.state", () -> verifier.getState() == state ? 1 : 0)
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }
}
