package org.offpay.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The servers that a client trusts and, for the bank listener, its client certificate. */
public record ClientTls(SSLContext context, X509TrustManager trustManager) {
  private static final char[] NO_PASSWORD = new char[0];

  /** Trusts the platform's certificate authorities. */
  public static ClientTls trustPlatform() {
    try {
      return create(createTrustManager(null));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform's trust store cannot be loaded", e);
    }
  }

  /** Trusts only the certificate authorities in {@code certificates} (PEM or DER). */
  public static ClientTls trustAuthorities(byte[] certificates) {
    try {
      KeyStore store = createKeyStore();
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(certificates))) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      return create(createTrustManager(store));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("invalid CA certificate: " + e.getMessage(), e);
    }
  }

  /** Returns a copy that presents {@code certificate} to the server. */
  public ClientTls withIdentity(PrivateKey key, X509Certificate certificate) {
    try {
      KeyStore store = createKeyStore();
      store.setKeyEntry("identity", key, NO_PASSWORD, new Certificate[] {certificate});
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, NO_PASSWORD);
      return create(trustManager, factory.getKeyManagers());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("invalid client certificate: " + e.getMessage(), e);
    }
  }

  private static ClientTls create(X509TrustManager trustManager, KeyManager... keyManagers)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers, new TrustManager[] {trustManager}, null);
    return new ClientTls(context, trustManager);
  }

  private static X509TrustManager createTrustManager(@Nullable KeyStore store)
      throws GeneralSecurityException {
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }
}
