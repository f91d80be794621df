package org.offpay.gateway;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;

/** Gauges of the key ring. */
final class KeyMetrics {
  private KeyMetrics() {}

  static void registerGauges(MeterRegistry registry, Supplier<KeyRing> ring) {
    Gauge.builder("offpay.gateway.key.ring.version", () -> ring.get().version()).register(registry);
    for (KeyKind kind : List.of(KeyKind.SIGNING, KeyKind.SEALING)) {
      Gauge.builder("offpay.gateway.key.expiry.timestamp", () -> getExpirySeconds(ring.get(), kind))
          .description("When the certificate of the active key expires")
          .baseUnit("seconds")
          .tag("kind", kind.toString())
          .register(registry);
    }
  }

  private static long getExpirySeconds(KeyRing ring, KeyKind kind) {
    return TimeUnit.MILLISECONDS.toSeconds(
        ring.findCertificate(ring.getActiveKey(kind)).orElseThrow().notAfterMillis());
  }
}
