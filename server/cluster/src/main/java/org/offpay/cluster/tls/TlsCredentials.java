package org.offpay.cluster.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.FileNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's key, certificate and trusted authorities, and the cluster's revoked certificates. All
 * of them can change while the process runs. Thread-safe.
 */
public final class TlsCredentials {
  /**
   * A serial number holds its certificate's generation from this bit on. Revoking a generation
   * covers certificates whose serial numbers are unknown, and leaves the name renewable.
   */
  public static final int GENERATION_SHIFT = 128;

  private static final Logger logger = LoggerFactory.getLogger(TlsCredentials.class);
  private static final String PROTOCOL = "TLSv1.3";

  private record Contexts(
      SslContext server,
      SslContext client,
      X509TrustManager trustManager,
      X509Certificate certificate) {}

  private final Path identityFile;
  private final Path authoritiesFile;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private byte[] identityPem;
  private byte[] authoritiesPem;
  private volatile Contexts contexts;
  private volatile Set<BigInteger> revokedSerialNumbers = Set.of();

  private TlsCredentials(Path directory) {
    identityFile = directory.resolve(FileNames.TLS_IDENTITY);
    authoritiesFile = directory.resolve(FileNames.TLS_AUTHORITIES);
    identityPem = ConfigCodec.readBytes(identityFile);
    authoritiesPem = ConfigCodec.readBytes(authoritiesFile);
    contexts = createContexts();
  }

  /** Loads the PEM files in {@code directory}, or throws a {@link ConfigException}. */
  public static TlsCredentials load(Path directory) {
    return new TlsCredentials(directory);
  }

  public Path getIdentityFile() {
    return identityFile;
  }

  public Path getAuthoritiesFile() {
    return authoritiesFile;
  }

  /** Returns the current server context, which requires a client certificate. */
  public SslContext getServerContext() {
    return contexts.server();
  }

  /**
   * Returns the current client context. Its user must check the result of {@link
   * #authenticatePeer}.
   */
  public SslContext getClientContext() {
    return contexts.client();
  }

  /** Returns the certificate in use. */
  public X509Certificate getCertificate() {
    return contexts.certificate();
  }

  /** Returns the holder of the certificate in use, or throws a {@link ConfigException}. */
  public Identity getIdentity() {
    try {
      return Identity.fromCertificate(getCertificate());
    } catch (CertificateException e) {
      throw new ConfigException(identityFile + ": " + e.getMessage(), e);
    }
  }

  /** Runs {@code listener} after each change of the files or of the revoked certificates. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Replaces the revoked certificates, given as hexadecimal serial numbers. */
  public synchronized void setRevokedCertificates(Collection<String> serialNumbers) {
    Set<BigInteger> parsed =
        serialNumbers.stream()
            .map(serial -> new BigInteger(serial, 16))
            .collect(Collectors.toSet());
    if (!parsed.equals(revokedSerialNumbers)) {
      revokedSerialNumbers = parsed;
      listeners.forEach(Runnable::run);
    }
  }

  /** Adopts changed files. Invalid files are logged, and the previous credentials stay in use. */
  public synchronized void reloadFiles() {
    try {
      byte[] newIdentityPem = ConfigCodec.readBytes(identityFile);
      byte[] newAuthoritiesPem = ConfigCodec.readBytes(authoritiesFile);
      if (Arrays.equals(newIdentityPem, identityPem)
          && Arrays.equals(newAuthoritiesPem, authoritiesPem)) {
        return;
      }
      identityPem = newIdentityPem;
      authoritiesPem = newAuthoritiesPem;
      contexts = createContexts();
      logger.info("Reloaded TLS credentials from {} and {}", identityFile, authoritiesFile);
      listeners.forEach(Runnable::run);
    } catch (RuntimeException e) {
      logger.error("Cannot reload TLS credentials: {}", e.getMessage());
    }
  }

  /** Returns the peer's identity if its certificate is currently trusted and not revoked. */
  public Identity authenticatePeer(SSLSession session) throws SSLException {
    Certificate[] presented = session.getPeerCertificates();
    X509Certificate[] chain = Arrays.copyOf(presented, presented.length, X509Certificate[].class);
    try {
      contexts.trustManager().checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      Identity identity = Identity.fromCertificate(chain[0]);
      BigInteger serialNumber = chain[0].getSerialNumber();
      if (!Collections.disjoint(
          revokedSerialNumbers, getRevocationNumbers(serialNumber, identity))) {
        throw new SSLPeerUnverifiedException(
            "certificate " + serialNumber.toString(16) + " of " + identity + " is revoked");
      }
      return identity;
    } catch (CertificateException e) {
      throw new SSLException("peer certificate is refused: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the entries of a revocation list that refuse a certificate: its own, its holder's and
   * its generation's.
   */
  public static Set<BigInteger> getRevocationNumbers(BigInteger serialNumber, Identity holder) {
    int generation = getGeneration(serialNumber);
    return Set.of(
        serialNumber,
        new BigInteger(Identity.encodeHolderRevocation(holder.name()), 16),
        new BigInteger(Identity.encodeGenerationRevocation(holder.name(), generation), 16));
  }

  public static int getGeneration(BigInteger serialNumber) {
    return serialNumber.shiftRight(GENERATION_SHIFT).intValue();
  }

  private Contexts createContexts() {
    X509TrustManager trustManager = createTrustManager();
    try {
      SslContext server =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(identityPem), new ByteArrayInputStream(identityPem))
              .protocols(PROTOCOL)
              .trustManager(trustManager)
              .clientAuth(ClientAuth.REQUIRE)
              .build();
      // A node is identified by its certificate's subject, not by the host name that reaches it.
      SslContext client =
          SslContextBuilder.forClient()
              .keyManager(
                  new ByteArrayInputStream(identityPem), new ByteArrayInputStream(identityPem))
              .protocols(PROTOCOL)
              .trustManager(trustManager)
              .endpointIdentificationAlgorithm(null)
              .build();
      KeyPairCheck.requireMatchingKey(identityPem);
      return new Contexts(
          server, client, trustManager, KeyPairCheck.decodeCertificate(identityPem));
    } catch (SSLException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(
          identityFile + ": expected a PKCS#8 private key and its certificate: " + e.getMessage(),
          e);
    }
  }

  private X509TrustManager createTrustManager() {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(authoritiesPem))) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      if (store.size() == 0) {
        throw new CertificateException("the file is empty");
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(
          authoritiesFile + ": expected PEM certificates: " + e.getMessage(), e);
    }
  }
}
