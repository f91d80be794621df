package org.offpay.crypto.batch;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;

/** The meters of a {@link BatchVerifier}. */
public final class SignatureMetrics {
  private SignatureMetrics() {}

  /** The meters' names start with {@code prefix}, such as {@code offpay.node}. */
  public static void registerMeters(MeterRegistry registry, String prefix, BatchVerifier verifier) {
    FunctionCounter.builder(prefix + ".signatures", verifier, BatchVerifier::getBatchedCount)
        .tag("verifier", "batch")
        .register(registry);
    FunctionCounter.builder(prefix + ".signatures", verifier, BatchVerifier::getLibraryCount)
        .tag("verifier", "library")
        .register(registry);
    for (BatchVerifier.State state : BatchVerifier.State.values()) {
      Gauge.builder(prefix + ".batch.verifier.state", () -> verifier.getState() == state ? 1 : 0)
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }
}
