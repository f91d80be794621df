package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.math.BigInteger;
import org.offpay.cluster.tls.TlsCredentials;

/** Reports which TLS certificate a server uses, and when it expires. */
public final class CertificateMetrics {
  public static final String SERIAL_METRIC = "offpay_tls_certificate_serial_suffix";

  private CertificateMetrics() {}

  /** Returns the value of {@link #SERIAL_METRIC}: the last 12 hexadecimal digits. */
  public static double getSerialSuffix(BigInteger serialNumber) {
    return serialNumber.longValue() & 0xffff_ffff_ffffL;
  }

  public static void registerGauge(MeterRegistry registry, TlsCredentials credentials) {
    Gauge.builder(
            "offpay.tls.certificate.expiry.timestamp.seconds",
            () -> credentials.getCertificate().getNotAfter().toInstant().getEpochSecond())
        .description("When the certificate in tls-identity.pem expires")
        .register(registry);
    Gauge.builder(
            SERIAL_METRIC, () -> getSerialSuffix(credentials.getCertificate().getSerialNumber()))
        .description("The low 48 bits of its serial number")
        .register(registry);
  }
}
