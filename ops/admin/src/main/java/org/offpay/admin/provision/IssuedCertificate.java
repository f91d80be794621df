package org.offpay.admin.provision;

import java.util.List;
import org.offpay.cluster.tls.Identity;

/**
 * The certificate authority's record of a certificate.
 *
 * @param serialNumber hexadecimal
 * @param hostNames the DNS names and IP addresses that clients may verify it against
 */
public record IssuedCertificate(
    String serialNumber,
    Identity identity,
    String issuer,
    List<String> hostNames,
    long expiresAtMillis) {}
