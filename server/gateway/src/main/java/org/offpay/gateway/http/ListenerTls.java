package org.offpay.gateway.http;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.tls.KeyPairCheck;

/**
 * The TLS context of one listener, built for cheap handshakes: a phone often connects for a single
 * request.
 */
final class ListenerTls {
  /** The post-quantum group costs more and comes last. Packets are sealed inside TLS anyway. */
  private static final String[] GROUPS = {"x25519", "secp256r1", "secp384r1", "X25519MLKEM768"};

  private final Supplier<Path> identityFile;
  private final Optional<Path> clientAuthoritiesFile;
  private byte[] identityPem;
  private byte[] authoritiesPem;
  private volatile SslContext context;

  /** With {@code clientAuthoritiesFile}, clients must present a certificate. */
  ListenerTls(Supplier<Path> identityFile, Optional<Path> clientAuthoritiesFile) {
    this.identityFile = identityFile;
    this.clientAuthoritiesFile = clientAuthoritiesFile;
    identityPem = ConfigCodec.readBytes(identityFile.get());
    authoritiesPem = readAuthorities();
    context = createContext();
  }

  SslContext getContext() {
    return context;
  }

  /** Adopts changed files. Invalid files throw once and change nothing. */
  void reloadFiles() {
    byte[] newIdentityPem = ConfigCodec.readBytes(identityFile.get());
    byte[] newAuthoritiesPem = readAuthorities();
    if (Arrays.equals(newIdentityPem, identityPem)
        && Arrays.equals(newAuthoritiesPem, authoritiesPem)) {
      return;
    }
    identityPem = newIdentityPem;
    authoritiesPem = newAuthoritiesPem;
    context = createContext();
  }

  private byte[] readAuthorities() {
    return clientAuthoritiesFile.map(ConfigCodec::readBytes).orElse(new byte[0]);
  }

  private SslContext createContext() {
    try {
      KeyPairCheck.requireMatchingKey(identityPem);
      SslContextBuilder builder =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(identityPem), new ByteArrayInputStream(identityPem))
              .protocols("TLSv1.3", "TLSv1.2");
      if (clientAuthoritiesFile.isPresent()) {
        builder
            .trustManager(new ByteArrayInputStream(authoritiesPem))
            .clientAuth(ClientAuth.REQUIRE);
      }
      if (OpenSsl.isAvailable()) {
        // A reference-counted engine is freed with its connection, not by a finalizer.
        builder
            .sslProvider(SslProvider.OPENSSL_REFCNT)
            .option(OpenSslContextOption.GROUPS, GROUPS)
            .option(OpenSslContextOption.USE_TASKS, false)
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build());
      }
      return builder.build();
    } catch (SSLException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(
          "cannot use " + identityFile.get() + " for a listener: " + e.getMessage(), e);
    }
  }
}
