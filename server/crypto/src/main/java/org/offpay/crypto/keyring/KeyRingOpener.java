package org.offpay.crypto.keyring;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;

/**
 * Opens the successive versions of one bank's key ring. The first version pins the bank, and an
 * older version is refused, so a node cannot substitute keys or undo a revocation.
 */
public final class KeyRingOpener {
  private final CryptoProvider crypto;
  private final SecretBytes wrappingSecret;
  private final @Nullable KeyGrant grant;
  private @Nullable KeyRing latest;

  public KeyRingOpener(CryptoProvider crypto, SecretBytes wrappingSecret) {
    this(crypto, wrappingSecret, null);
  }

  /** Reads the wrapping key in a server's directory, and its {@link KeyGrant} if it has one. */
  public KeyRingOpener(CryptoProvider crypto, Path serverDirectory) {
    this(crypto, KeyFiles.readWrappingKey(serverDirectory), KeyGrant.findGrant(serverDirectory));
  }

  private KeyRingOpener(
      CryptoProvider crypto, SecretBytes wrappingSecret, @Nullable KeyGrant grant) {
    this.grant = grant;
    this.crypto = crypto;
    this.wrappingSecret = wrappingSecret;
  }

  public synchronized OnlineKeys openRing(KeyRingDocument document) {
    KeyRing ring = document.decodeRing();
    if (latest != null
        && (!ring.getBankId().equals(latest.getBankId()) || ring.version() < latest.version())) {
      throw new IllegalArgumentException(
          "key ring is version %d of bank %s, expected at least version %d of bank %s"
              .formatted(ring.version(), ring.getBankId(), latest.version(), latest.getBankId()));
    }
    OnlineKeys keys =
        new OnlineKeys(crypto, grant == null ? ring : grant.extendRing(ring), wrappingSecret);
    latest = ring;
    return keys;
  }
}
