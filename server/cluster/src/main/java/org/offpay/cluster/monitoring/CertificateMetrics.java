package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import org.offpay.cluster.tls.TlsCredentials;

/** Reports when a server's TLS certificate expires. */
public final class CertificateMetrics {
  private CertificateMetrics() {}

  public static void registerGauge(MeterRegistry registry, TlsCredentials credentials) {
    Gauge.builder(
            "offpay.tls.certificate.expiry.timestamp.seconds",
            () -> credentials.getCertificateExpiry().getEpochSecond())
        .description("When the certificate in tls-identity.pem expires")
        .register(registry);
  }
}
