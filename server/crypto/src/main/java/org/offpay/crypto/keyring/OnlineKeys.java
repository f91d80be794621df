package org.offpay.crypto.keyring;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.ticket.TicketKeys;
import org.offpay.protocol.upload.PacketVerifier;

/** One version of the key ring, opened with a server's wrapping key. Immutable. */
public final class OnlineKeys {
  private final KeyRing ring;
  private final Map<Integer, BankSigner> signersById = new HashMap<>();
  private final Map<Integer, Integer> replacementIdsByRevokedId = new HashMap<>();
  private final Map<Integer, SecretBytes> enrolmentKeysById = new HashMap<>();
  private final PacketVerifier packetVerifier;
  private final BankSigner activeSigner;
  private final AddressKey activeAddressKey;
  private final TicketKeys activeTicketKeys;
  private final Map<Integer, TokenKeys> tokenKeysById = new HashMap<>();

  public OnlineKeys(CryptoProvider crypto, KeyRing ring, SecretBytes wrappingSecret) {
    this.ring = ring;
    List<SecretBytes> secrets = ring.unwrapSecrets(crypto.importX25519Key(wrappingSecret));
    Map<Integer, SecretBytes> sealingSecrets = new HashMap<>();
    Map<Integer, AddressKey> addressKeys = new HashMap<>();
    for (int index = 0; index < secrets.size(); index++) {
      KeyEntry entry = ring.entries().get(index);
      SecretBytes secret = secrets.get(index);
      switch (entry.kind()) {
        case SIGNING -> addSigningKey(crypto, entry, secret);
        case SEALING -> {
          sealingSecrets.put(entry.id(), secret);
          if (entry.state() != KeyState.REVOKED) {
            tokenKeysById.put(entry.id(), new TokenKeys(ring.getBankId(), entry.id(), secret));
          }
        }
        case ADDRESS ->
            addressKeys.put(entry.id(), new AddressKey(ring.getBankId(), entry.id(), secret));
        case ENROLMENT -> addEnrolmentKey(entry, secret);
      }
    }
    packetVerifier = new PacketVerifier(crypto, ring.getBankId(), sealingSecrets, addressKeys);
    int sealingKeyId = ring.getActiveKey(KeyKind.SEALING).id();
    activeTicketKeys =
        new TicketKeys(
            crypto,
            ring.getBankId(),
            sealingKeyId,
            requireNonNull(sealingSecrets.get(sealingKeyId)));
    activeSigner = requireNonNull(signersById.get(ring.getActiveKey(KeyKind.SIGNING).id()));
    activeAddressKey = requireNonNull(addressKeys.get(ring.getActiveKey(KeyKind.ADDRESS).id()));
  }

  /** Returns the keys of a bank that exists only in this process's memory. */
  public static OnlineKeys generateThrowaway(CryptoProvider crypto) {
    SecureRandom random = new SecureRandom();
    SecretBytes wrappingSecret = SecretBytes.generate(random);
    OfflineKeys offlineKeys = OfflineKeys.importKeys(SecretBytes.generate(random), wrappingSecret);
    return new OnlineKeys(
        crypto,
        KeyRing.decode(crypto, KeyRingEditor.createRing(offlineKeys, 0).signRing()),
        wrappingSecret);
  }

  public KeyRing getRing() {
    return ring;
  }

  public BankId getBankId() {
    return ring.getBankId();
  }

  /** Returns the certificates and revocations for phones. */
  public BankKeys getPublicKeys() {
    return ring.publicKeys();
  }

  public PacketVerifier getPacketVerifier() {
    return packetVerifier;
  }

  /** Returns the active signing key. */
  public BankSigner getSigner() {
    return activeSigner;
  }

  /**
   * Returns the key that signs a decision recorded under {@code keyId}: that key or, if it is
   * revoked, its replacement. Returns null if this version of the ring does not have the key.
   */
  public @Nullable BankSigner findSigner(int keyId) {
    Integer replacementId = replacementIdsByRevokedId.get(keyId);
    return replacementId == null ? signersById.get(keyId) : findSigner(replacementId);
  }

  /** Returns the key for new payee addresses. */
  public AddressKey getAddressKey() {
    return activeAddressKey;
  }

  /** Returns the keys for new tickets, which derive from the active sealing key. */
  public TicketKeys getTicketKeys() {
    return activeTicketKeys;
  }

  /** Returns the keys for new datagram tokens, which derive from the active sealing key. */
  public TokenKeys getTokenKeys() {
    return requireNonNull(tokenKeysById.get(activeTicketKeys.getSealingKeyId()));
  }

  /** Returns null if the sealing key {@code keyId} is unknown or revoked. */
  public @Nullable TokenKeys findTokenKeys(int keyId) {
    return tokenKeysById.get(keyId);
  }

  /** Returns the key for new enrolment codes. */
  public SecretBytes getEnrolmentKey() {
    return requireNonNull(enrolmentKeysById.get(ring.getActiveKey(KeyKind.ENROLMENT).id()));
  }

  /** Returns the keys under which an enrolment code is valid. */
  public List<SecretBytes> getAcceptedEnrolmentKeys() {
    return List.copyOf(enrolmentKeysById.values());
  }

  private void addSigningKey(CryptoProvider crypto, KeyEntry entry, SecretBytes secret) {
    if (entry.state() == KeyState.REVOKED) {
      replacementIdsByRevokedId.put(entry.id(), entry.replacementId());
    } else {
      signersById.put(
          entry.id(),
          new BankSigner(ring.getBankId(), entry.id(), crypto.importEd25519Key(secret)));
    }
  }

  private void addEnrolmentKey(KeyEntry entry, SecretBytes secret) {
    if (entry.state() != KeyState.REVOKED) {
      enrolmentKeysById.put(entry.id(), secret);
    }
  }
}
