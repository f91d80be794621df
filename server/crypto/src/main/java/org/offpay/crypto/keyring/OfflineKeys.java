package org.offpay.crypto.keyring;

import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.RootSigner;

/** What changing a key ring takes: the root key, and a wrapping key that opens every secret. */
public record OfflineKeys(RootSigner root, AgreementKey wrappingKey) {
  static OfflineKeys importKeys(SecretBytes rootSeed, SecretBytes wrappingSecret) {
    CryptoProvider crypto = PortableCryptoProvider.INSTANCE;
    return new OfflineKeys(
        new RootSigner(crypto.importEd25519Key(rootSeed)), crypto.importX25519Key(wrappingSecret));
  }
}
