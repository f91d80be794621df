package org.offpay.protocol.keys;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigned;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * A bank's root public key with certificates and revocations that were verified against it.
 * Immutable. The set only grows, so merging in any order, from any source, undoes no revocation.
 */
public final class BankKeys {
  /** The most certificates, and the most revocations, in an encoded set. */
  public static final int MAX_KEY_COUNT = 4096;

  private final Curve25519Key rootKey;
  private final BankId bankId;
  private final List<KeyCertificate> certificates;
  private final List<KeyRevocation> revocations;

  private BankKeys(
      Curve25519Key rootKey, List<KeyCertificate> certificates, List<KeyRevocation> revocations) {
    this.rootKey = rootKey;
    this.bankId = BankId.fromRootKey(rootKey.toBytes());
    this.certificates = certificates;
    this.revocations = revocations;
  }

  /** Returns the set that trusts {@code rootPublicKey} and has no online key. */
  public static BankKeys fromRootKey(byte[] rootPublicKey) {
    return new BankKeys(new Curve25519Key(rootPublicKey), List.of(), List.of());
  }

  /** Decodes and verifies a set. The caller compares {@link #getBankId} with its pinned value. */
  public static BankKeys decode(CryptoProvider crypto, byte[] encoded) {
    BankKeys claimed = ByteReader.parseMessage("key set", encoded, BankKeys::readTrusted);
    BankKeys keys =
        fromRootKey(claimed.rootKey.toBytes())
            .addKeys(crypto, claimed.certificates, claimed.revocations);
    if (keys.encode().length != encoded.length) {
      throw new MalformedMessageException("key set repeats a certificate or revocation");
    }
    return keys;
  }

  /** Reads a set from the caller's own storage, without verifying it again. */
  public static BankKeys readTrusted(ByteReader reader) {
    return new BankKeys(
        Curve25519Key.readFrom(reader.requireVersion(Protocol.VERSION)),
        reader.readList(MAX_KEY_COUNT, KeyCertificate::readFrom),
        reader.readList(MAX_KEY_COUNT, KeyRevocation::readFrom));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeUint8(Protocol.VERSION)
        .writeBytes(rootKey)
        .writeList(certificates, KeyCertificate::encode)
        .writeList(revocations, KeyRevocation::encode)
        .toBytes();
  }

  /**
   * Returns the union with the given statements, or this instance if it has them all.
   *
   * @throws MalformedMessageException if the root key did not sign one of them
   */
  public BankKeys addKeys(
      CryptoProvider crypto,
      Collection<KeyCertificate> newCertificates,
      Collection<KeyRevocation> newRevocations) {
    if (certificates.containsAll(newCertificates) && revocations.containsAll(newRevocations)) {
      return this;
    }
    return new BankKeys(
        rootKey,
        computeUnion(
            certificates,
            newCertificates,
            added ->
                requireRootSignature(
                    crypto, Domain.KEY_CERTIFICATE, added.encodeBody(), added.signature())),
        computeUnion(
            revocations,
            newRevocations,
            added ->
                requireRootSignature(
                    crypto,
                    Domain.KEY_REVOCATION,
                    KeyRevocation.encodeBody(added.purpose(), added.keyId()),
                    added.signature())));
  }

  /** Returns the union with a peer's certificates, unless the root key did not sign them all. */
  public Optional<BankKeys> tryAddCertificates(
      CryptoProvider crypto, Collection<KeyCertificate> newCertificates) {
    try {
      return Optional.of(addKeys(crypto, newCertificates, List.of()));
    } catch (MalformedMessageException invalidSignature) {
      return Optional.empty();
    }
  }

  /** Returns a set that accepts revoked keys too. What only it verifies proves nothing. */
  public BankKeys withoutRevocations() {
    return new BankKeys(rootKey, certificates, List.of());
  }

  public BankId getBankId() {
    return bankId;
  }

  public Curve25519Key getRootKey() {
    return rootKey;
  }

  public List<KeyCertificate> getCertificates() {
    return certificates;
  }

  public List<KeyRevocation> getRevocations() {
    return revocations;
  }

  public boolean isRevoked(KeyPurpose purpose, int keyId) {
    return revocations.stream()
        .anyMatch(revocation -> revocation.purpose() == purpose && revocation.keyId() == keyId);
  }

  /** Returns the certificate of a key, unless the key is unknown or revoked. */
  public Optional<KeyCertificate> findKey(KeyPurpose purpose, int keyId) {
    return streamTrustedKeys(purpose).filter(key -> key.keyId() == keyId).findFirst();
  }

  /**
   * Returns the key for new messages: the unrevoked key with the highest id among those that have
   * started at {@code nowMillis}. If none has, as on a slow clock, it is the first to start.
   */
  public Optional<KeyCertificate> findCurrentKey(KeyPurpose purpose, long nowMillis) {
    Optional<KeyCertificate> started =
        streamTrustedKeys(purpose)
            .filter(key -> key.notBeforeMillis() <= nowMillis)
            .max(Comparator.comparingInt(KeyCertificate::keyId));
    return started.isPresent()
        ? started
        : streamTrustedKeys(purpose).min(Comparator.comparingLong(KeyCertificate::notBeforeMillis));
  }

  /**
   * Returns whether a known, unrevoked signing key signed {@code message}. No clock is involved.
   */
  public boolean verifySignature(CryptoProvider crypto, BankSigned message) {
    Optional<KeyCertificate> key = findKey(KeyPurpose.SIGNING, message.signingKeyId());
    return key.isPresent()
        && crypto.verifyEd25519(
            key.get().publicKey().toBytes(),
            message.getDomain().bindMessage(bankId, message.encodeBody()),
            message.signature().toBytes());
  }

  /** As {@link #verifySignature}, and the key must be certified until the upload deadline. */
  public boolean verifyAllowanceSignature(
      CryptoProvider crypto, BankSigned message, Allowance allowance) {
    return findKey(KeyPurpose.SIGNING, message.signingKeyId())
            .filter(key -> key.coversAllowance(allowance))
            .isPresent()
        && verifySignature(crypto, message);
  }

  private Stream<KeyCertificate> streamTrustedKeys(KeyPurpose purpose) {
    return certificates.stream()
        .filter(key -> key.purpose() == purpose && !isRevoked(purpose, key.keyId()));
  }

  private void requireRootSignature(
      CryptoProvider crypto, Domain domain, byte[] body, Signature signature) {
    if (!crypto.verifyEd25519(
        rootKey.toBytes(), domain.bindMessage(bankId, body), signature.toBytes())) {
      throw new MalformedMessageException(
          domain + " is not signed by the root key of bank " + bankId);
    }
  }

  private static <T> List<T> computeUnion(
      List<T> known, Collection<T> candidates, Consumer<T> verifier) {
    Set<T> union = new LinkedHashSet<>(known);
    for (T candidate : candidates) {
      if (union.add(candidate)) {
        verifier.accept(candidate);
      }
    }
    return List.copyOf(union);
  }
}
