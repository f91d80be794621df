package org.offpay.crypto.keyring;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;

/**
 * The secrets of one version of the key ring, wrapped for a server that was added without the root
 * key. They are in that server's directory alone, and the ring's next version has it as a
 * recipient.
 */
public record KeyGrant(long ringVersion, byte[] recipient) {
  private static final String FILE_NAME = "key-grant.json";

  /** Writes all that the server {@code name} needs to open {@code document}. */
  public static void writeGrant(
      Path serverDirectory,
      String name,
      SecretBytes serverSecret,
      KeyRingDocument document,
      SecretBytes offlineSecret)
      throws IOException {
    CryptoProvider crypto = PortableCryptoProvider.INSTANCE;
    KeyRing ring = document.decodeRing();
    Recipient recipient =
        Recipient.wrapSecrets(
            crypto,
            new SecureRandom(),
            name,
            KeyFiles.computePublicKey(serverSecret),
            ring.unwrapSecrets(crypto.importX25519Key(offlineSecret)));
    SecretFiles.writeSecret(KeyFiles.getWrappingKeyFile(serverDirectory), serverSecret);
    ConfigCodec.write(
        serverDirectory.resolve(FILE_NAME), new KeyGrant(ring.version(), recipient.encode()));
    KeyFiles.writeInitialRing(serverDirectory, document);
  }

  static @Nullable KeyGrant findGrant(Path serverDirectory) {
    Path file = serverDirectory.resolve(FILE_NAME);
    return Files.exists(file) ? ConfigCodec.read(file, KeyGrant.class) : null;
  }

  /** Returns {@code ring} with this grant as its last recipient, if it has the grant's version. */
  KeyRing extendRing(KeyRing ring) {
    if (ring.version() != ringVersion) {
      return ring;
    }
    Recipient granted = ByteReader.parseMessage(FILE_NAME, recipient, Recipient::readFrom);
    return new KeyRing(
        ring.version(),
        ring.protocolVersion(),
        ring.publicKeys(),
        ring.entries(),
        Stream.concat(ring.recipients().stream(), Stream.of(granted)).toList());
  }
}
