package org.offpay.crypto.keyring;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Optional;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.RootSigner;

/**
 * One version of the {@code key-ring} cluster document. The root key signs all of it, so the nodes
 * that store it cannot replace a key, and only its recipients can read one.
 *
 * @param protocolVersion what a gateway must implement before it may reject an unknown kind of
 *     packet
 * @param publicKeys what phones get: a certificate for each key that has been active, and the
 *     revocations
 */
public record KeyRing(
    long version,
    int protocolVersion,
    BankKeys publicKeys,
    List<KeyEntry> entries,
    List<Recipient> recipients) {
  /**
   * The protocol version that added sealing tickets, and the highest that this release implements.
   */
  public static final int TICKET_PROTOCOL_VERSION = 2;

  /** The secrets of this many keys fit in a recipient's uint16 length. */
  static final int MAX_KEY_COUNT = 2000;

  private static final int MAX_RECIPIENT_COUNT = 4096;
  private static final int FORMAT_VERSION = 1;
  private static final byte[] DOMAIN_SEPARATOR = "offpay/v1/key-ring\0".getBytes(US_ASCII);

  /** Decodes and verifies a key ring. The caller compares its bank id with the one it trusts. */
  public static KeyRing decode(CryptoProvider crypto, byte[] encoded) {
    return ByteReader.parseMessage(
        "key ring",
        encoded,
        reader -> {
          KeyRing ring =
              new KeyRing(
                  reader.requireVersion(FORMAT_VERSION).readInt64(),
                  reader.readUint8(),
                  readPublicKeys(crypto, reader),
                  reader.readList(MAX_KEY_COUNT, KeyEntry::readFrom),
                  reader.readList(MAX_RECIPIENT_COUNT, Recipient::readFrom));
          byte[] signature = reader.readBytes(Signature.LENGTH);
          if (!crypto.verifyEd25519(
              ring.publicKeys.getRootKey().toBytes(), bindMessage(ring.encodeBody()), signature)) {
            throw new MalformedMessageException(
                "key ring is not signed by the root key of bank " + ring.getBankId());
          }
          return ring;
        });
  }

  /** Returns whether this release knows every kind of packet that the cluster accepts. */
  public boolean isProtocolSupported() {
    return protocolVersion <= TICKET_PROTOCOL_VERSION;
  }

  /** Returns whether the bank was created by a release with sealing tickets. */
  public boolean requiresTicketSupport() {
    return protocolVersion >= TICKET_PROTOCOL_VERSION;
  }

  public BankId getBankId() {
    return publicKeys.getBankId();
  }

  /** Returns the key's certificate, if it is a signing or sealing key that has been active. */
  public Optional<KeyCertificate> findCertificate(KeyEntry entry) {
    return entry
        .kind()
        .getPurpose()
        .flatMap(
            purpose ->
                publicKeys.getCertificates().stream()
                    .filter(
                        certificate ->
                            certificate.purpose() == purpose && certificate.keyId() == entry.id())
                    .findFirst());
  }

  public KeyEntry getActiveKey(KeyKind kind) {
    return entries.stream()
        .filter(entry -> entry.kind() == kind && entry.state() == KeyState.ACTIVE)
        .findFirst()
        .orElseThrow();
  }

  byte[] encode(RootSigner root) {
    byte[] body = encodeBody();
    return new Signature(root.key().sign(bindMessage(body))).appendTo(body);
  }

  /** Returns the secrets in the order of {@link #entries}. */
  List<SecretBytes> unwrapSecrets(AgreementKey wrappingKey) {
    Curve25519Key publicKey = new Curve25519Key(wrappingKey.getPublicKey());
    return recipients.stream()
        .filter(recipient -> recipient.publicKey().equals(publicKey))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "key ring version "
                        + version
                        + " has no recipient with wrapping key "
                        + publicKey))
        .unwrapSecrets(wrappingKey);
  }

  private byte[] encodeBody() {
    byte[] encodedKeys = publicKeys.encode();
    return new ByteWriter()
        .writeUint8(FORMAT_VERSION)
        .writeInt64(version)
        .writeUint8(protocolVersion)
        .writeInt32(encodedKeys.length)
        .writeBytes(encodedKeys)
        .writeList(entries, KeyEntry::encode)
        .writeList(recipients, Recipient::encode)
        .toBytes();
  }

  private static BankKeys readPublicKeys(CryptoProvider crypto, ByteReader reader) {
    int length = reader.readInt32();
    Protocol.requirePositive("key ring public key length", length);
    return BankKeys.decode(crypto, reader.readBytes(length));
  }

  private static byte[] bindMessage(byte[] body) {
    return new ByteWriter().writeBytes(DOMAIN_SEPARATOR).writeBytes(body).toBytes();
  }
}
