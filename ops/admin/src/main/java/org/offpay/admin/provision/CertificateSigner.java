package org.offpay.admin.provision;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;

/** One authority key: generates P-256 keys and signs their X.509 certificates. */
final class CertificateSigner {
  /** Far in the past, so that a peer whose clock is behind accepts a new certificate. */
  private static final Instant NOT_BEFORE = Instant.EPOCH;

  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(3 * 365);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey authorityKey;
  private final X509CertificateHolder authority;

  /** Loads a file that {@link #writeAuthority} wrote. */
  CertificateSigner(Path authorityFile) throws IOException {
    authorityKey = PemFiles.readPrivateKey(authorityFile);
    authority = PemFiles.readObjects(authorityFile, X509CertificateHolder.class).get(0);
  }

  /** Writes a new key and its self-signed authority certificate to {@code file}. */
  static X509CertificateHolder writeAuthority(Path file) throws IOException {
    KeyPair keyPair = generateKeyPair();
    X500Name name = new X500Name("CN=offpay CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(
                name, name, /* generation= */ 0, keyPair, Instant.now().plus(AUTHORITY_LIFETIME))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return signAndWrite(builder, keyPair.getPrivate(), keyPair, file);
  }

  /** Writes a new key and its certificate for {@code identity} to {@code file}. */
  X509CertificateHolder writeIdentity(
      Identity identity, int generation, List<String> hostNames, Path file) throws IOException {
    KeyPair keyPair = generateKeyPair();
    X500Name subject = X500Name.getInstance(identity.toSubject().getEncoded());
    KeyPurposeId[] purposes =
        hostNames.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        createBuilder(authority.getSubject(), subject, generation, keyPair, computeExpiry())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()));
    if (!hostNames.isEmpty()) {
      GeneralName[] names =
          hostNames.stream().map(CertificateSigner::toGeneralName).toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    return signAndWrite(builder, authorityKey, keyPair, file);
  }

  X509CertificateHolder getAuthority() {
    return authority;
  }

  /** A certificate ends with its authority at the latest, so the expiry alert covers both. */
  private Instant computeExpiry() {
    return Collections.min(
        List.of(Instant.now().plus(CERTIFICATE_LIFETIME), authority.getNotAfter().toInstant()));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, int generation, KeyPair keyPair, Instant expiry)
      throws IOException {
    SubjectPublicKeyInfo publicKey =
        SubjectPublicKeyInfo.getInstance(keyPair.getPublic().getEncoded());
    return new X509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM)
                .setBit(SERIAL_NUMBER_BITS - 1)
                .or(BigInteger.valueOf(generation).shiftLeft(TlsCredentials.GENERATION_SHIFT)),
            Date.from(NOT_BEFORE),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signAndWrite(
      X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair subjectKeyPair, Path file)
      throws IOException {
    try {
      X509CertificateHolder certificate =
          builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
      PemFiles.writeObjects(
          file, List.of(new JcaPKCS8Generator(subjectKeyPair.getPrivate(), null), certificate));
      return certificate;
    } catch (OperatorCreationException e) {
      throw new IOException("the authority key cannot sign " + file, e);
    }
  }

  private static GeneralName toGeneralName(String hostName) {
    boolean isIpAddress = IPAddress.isValid(hostName);
    return new GeneralName(isIpAddress ? GeneralName.iPAddress : GeneralName.dNSName, hostName);
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support P-256", e);
    }
  }
}
