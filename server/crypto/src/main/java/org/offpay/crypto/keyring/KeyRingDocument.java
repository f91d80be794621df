package org.offpay.crypto.keyring;

import java.util.function.Function;
import org.offpay.cluster.config.DocumentType;
import org.offpay.protocol.crypto.PortableCryptoProvider;

/** The JSON form in which the cluster stores a signed {@link KeyRing}. */
public record KeyRingDocument(byte[] signedRing) {
  /** The name of the cluster document. */
  public static final String NAME = DocumentType.OPAQUE_KEY_RING.name();

  public static final DocumentType<KeyRingDocument> TYPE =
      DocumentType.ofJson(NAME, KeyRingDocument.class);

  /** Returns the read-only type under which a gateway watches the document. */
  public static DocumentType<OnlineKeys> createOpenedType(
      Function<KeyRingDocument, OnlineKeys> opener) {
    return new DocumentType<>(
        NAME,
        TYPE.decoder().andThen(opener),
        keys -> {
          throw new UnsupportedOperationException("a gateway cannot sign a key ring");
        });
  }

  /** Decodes the ring and verifies its root signature. */
  public KeyRing decodeRing() {
    return KeyRing.decode(PortableCryptoProvider.INSTANCE, signedRing);
  }
}
