package org.offpay.cluster.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/** The holder of a certificate, whose subject is {@code CN=name,OU=role}. */
public record Identity(Role role, String name) {
  public static Identity ofNode(int nodeId) {
    return new Identity(Role.NODE, "node-" + nodeId);
  }

  public static Identity ofGateway(int gatewayId) {
    return new Identity(Role.GATEWAY, "gateway-" + gatewayId);
  }

  public static Identity fromCertificate(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      List<Rdn> attributes = new LdapName(subject).getRdns();
      return new Identity(
          Role.parse(getAttribute(attributes, "OU")), getAttribute(attributes, "CN"));
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new CertificateException(
          "certificate subject \"" + subject + "\": " + e.getMessage(), e);
    }
  }

  /**
   * Returns the entry of a revocation list that revokes every certificate of {@code holderName}. It
   * has the form of a serial number, so that releases before 0.7.0 can read the list.
   */
  public static String encodeHolderRevocation(String holderName) {
    return HexFormat.of().formatHex(("holder:" + holderName).getBytes(UTF_8));
  }

  /** Returns the entry that revokes the certificates of {@code holderName} in one generation. */
  public static String encodeGenerationRevocation(String holderName, int generation) {
    return encodeHolderRevocation(holderName + "#" + generation);
  }

  /** Returns the subject for a certificate of this identity. */
  public X500Principal toSubject() {
    return new X500Principal("CN=" + Rdn.escapeValue(name) + ",OU=" + role);
  }

  private static String getAttribute(List<Rdn> attributes, String type) {
    List<Rdn> matches = attributes.stream().filter(rdn -> rdn.getType().equals(type)).toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException("expected one " + type + ", got " + matches.size());
    }
    return matches.get(0).getValue().toString();
  }

  @Override
  public String toString() {
    return name + " (role " + role + ")";
  }
}
