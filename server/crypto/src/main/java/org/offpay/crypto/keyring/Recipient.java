package org.offpay.crypto.keyring;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Random;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.Curve25519Key;

/**
 * A holder of the online keys: a gateway, a node, or the operator's offline directory.
 *
 * @param wrappedSecrets the secrets of all keys, in the order of the entries, sealed with HPKE to
 *     {@code publicKey}
 */
public record Recipient(String name, Curve25519Key publicKey, byte[] wrappedSecrets) {
  private static final Hpke HPKE = new Hpke("offpay/v1/key-wrap\0".getBytes(US_ASCII));

  static Recipient wrapSecrets(
      CryptoProvider crypto,
      Random random,
      String name,
      Curve25519Key publicKey,
      List<SecretBytes> secrets) {
    byte[] plaintext = new ByteWriter().writeList(secrets, SecretBytes::exposeBytes).toBytes();
    byte[] wrapped =
        HPKE.seal(
            crypto, publicKey.toBytes(), SecretBytes.generate(random), new byte[0], plaintext);
    if (wrapped == null) {
      throw new IllegalArgumentException("the wrapping key of " + name + " has low order");
    }
    return new Recipient(name, publicKey, wrapped);
  }

  static Recipient readFrom(ByteReader reader) {
    return new Recipient(
        reader.readText(), Curve25519Key.readFrom(reader), reader.readSizedBytes());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeText(name)
        .writeBytes(publicKey)
        .writeSizedBytes(wrappedSecrets)
        .toBytes();
  }

  List<SecretBytes> unwrapSecrets(AgreementKey wrappingKey) {
    byte[] plaintext = HPKE.open(wrappingKey, wrappedSecrets, 0);
    if (plaintext == null) {
      throw new MalformedMessageException("the secrets wrapped to " + name + " are not authentic");
    }
    return ByteReader.parseMessage(
        "wrapped secrets",
        plaintext,
        reader ->
            reader.readList(
                KeyRing.MAX_KEY_COUNT,
                item -> new SecretBytes(item.readBytes(SecretBytes.LENGTH))));
  }
}
