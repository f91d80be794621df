package org.offpay.testsupport;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;

/** A throwaway certificate authority for tests that use TLS on the loopback interface. */
public final class TestAuthority {
  private final X509Bundle authority;

  public TestAuthority() {
    try {
      authority =
          new CertificateBuilder()
              .subject("CN=test-" + UUID.randomUUID())
              .setIsCertificateAuthority(true)
              .buildSelfSigned();
    } catch (Exception e) {
      throw new IllegalStateException("cannot create a certificate authority", e);
    }
  }

  public String getCertificatePem() {
    return authority.getCertificatePEM();
  }

  /**
   * Writes a process's TLS files to {@code directory}, and returns the hexadecimal serial number.
   */
  public String writeCredentials(Path directory, X500Principal subject) {
    try {
      X509Bundle leaf =
          new CertificateBuilder()
              .subject(subject)
              .addSanDnsName("localhost")
              .addSanIpAddress("127.0.0.1")
              .addExtendedKeyUsageServerAuth()
              .addExtendedKeyUsageClientAuth()
              .buildIssuedBy(authority);
      Files.createDirectories(directory);
      Files.writeString(
          directory.resolve("tls-identity.pem"),
          leaf.getPrivateKeyPEM() + leaf.getCertificatePEM());
      Files.writeString(directory.resolve("tls-ca.pem"), getCertificatePem());
      return leaf.getCertificate().getSerialNumber().toString(16);
    } catch (Exception e) {
      throw new IllegalStateException("cannot write credentials to " + directory, e);
    }
  }
}
