package org.offpay.protocol.keys;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.SigningKey;

/** Certifies and revokes online keys with the bank's offline Ed25519 root key. */
public record RootSigner(SigningKey key) {
  public BankId getBankId() {
    return BankId.fromRootKey(key.getPublicKey());
  }

  public KeyCertificate certifyKey(
      KeyPurpose purpose, int keyId, byte[] publicKey, long notBeforeMillis, long notAfterMillis) {
    Curve25519Key onlineKey = new Curve25519Key(publicKey);
    byte[] body =
        KeyCertificate.encodeBody(purpose, keyId, onlineKey, notBeforeMillis, notAfterMillis);
    return new KeyCertificate(
        purpose,
        keyId,
        onlineKey,
        notBeforeMillis,
        notAfterMillis,
        Signature.create(key, Domain.KEY_CERTIFICATE, getBankId(), body));
  }

  public KeyRevocation revokeKey(KeyPurpose purpose, int keyId) {
    byte[] body = KeyRevocation.encodeBody(purpose, keyId);
    return new KeyRevocation(
        purpose, keyId, Signature.create(key, Domain.KEY_REVOCATION, getBankId(), body));
  }
}
