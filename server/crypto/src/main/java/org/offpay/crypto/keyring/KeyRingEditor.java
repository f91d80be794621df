package org.offpay.crypto.keyring;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.RestoreEpoch;

/** Builds the next version of a key ring with the offline keys. Not thread-safe. */
public final class KeyRingEditor {
  /** How long a key's certificate is valid after its activation. */
  private static final Duration KEY_LIFETIME = Duration.ofDays(2 * 365);

  /** A restore skips this many ids, in case even the offline copy of the ring is outdated. */
  private static final int RESTORE_ID_INCREMENT = 100;

  /** A restore also skips the unused ids divided by this, for each factor of e in its delay. */
  private static final int RESTORE_ID_DIVISOR = 400;

  private static final String OFFLINE_RECIPIENT = "offline";
  private static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;

  private final SecureRandom random = new SecureRandom();
  private final OfflineKeys offlineKeys;
  private final long version;
  private final List<KeyEntry> entries = new ArrayList<>();
  private final List<SecretBytes> secrets = new ArrayList<>();
  private final Map<String, Curve25519Key> wrappingKeysByName = new LinkedHashMap<>();
  private BankKeys publicKeys;
  private int protocolVersion = KeyRing.TICKET_PROTOCOL_VERSION;

  private KeyRingEditor(OfflineKeys offlineKeys, long version, BankKeys publicKeys) {
    this.offlineKeys = offlineKeys;
    this.version = version;
    this.publicKeys = publicKeys;
  }

  /** Starts version 0, with one active key of each kind and no server. */
  static KeyRingEditor createRing(OfflineKeys offlineKeys, long nowMillis) {
    KeyRingEditor editor =
        new KeyRingEditor(
            offlineKeys, 0, BankKeys.fromRootKey(offlineKeys.root().key().getPublicKey()));
    editor.wrappingKeysByName.put(
        OFFLINE_RECIPIENT, new Curve25519Key(offlineKeys.wrappingKey().getPublicKey()));
    for (KeyKind kind : KeyKind.values()) {
      editor.publishKey(kind).activateKey(kind, nowMillis);
    }
    return editor;
  }

  /** Starts the version after {@code ring}. */
  public static KeyRingEditor editRing(OfflineKeys offlineKeys, KeyRing ring) {
    return copyRing(offlineKeys, ring, ring.version() + 1);
  }

  /** Starts version 0 for a new cluster, with the keys of {@code ring} and no server. */
  static KeyRingEditor restartRing(OfflineKeys offlineKeys, KeyRing ring) {
    KeyRingEditor editor = copyRing(offlineKeys, ring, 0);
    editor.wrappingKeysByName.keySet().retainAll(Set.of(OFFLINE_RECIPIENT));
    return editor;
  }

  private static KeyRingEditor copyRing(OfflineKeys offlineKeys, KeyRing ring, long version) {
    if (!ring.getBankId().equals(offlineKeys.root().getBankId())) {
      throw new IllegalArgumentException(
          "the root key belongs to bank "
              + offlineKeys.root().getBankId()
              + ", the key ring to bank "
              + ring.getBankId());
    }
    KeyRingEditor editor = new KeyRingEditor(offlineKeys, version, ring.publicKeys());
    editor.protocolVersion = ring.protocolVersion();
    editor.entries.addAll(ring.entries());
    editor.secrets.addAll(ring.unwrapSecrets(offlineKeys.wrappingKey()));
    ring.recipients()
        .forEach(
            recipient -> editor.wrappingKeysByName.put(recipient.name(), recipient.publicKey()));
    return editor;
  }

  /** Returns whether the key of {@code entry} is still in that state. */
  public boolean hasEntry(KeyEntry entry) {
    return entries.contains(entry);
  }

  /** Generates a key, unless an interrupted rotation left one published. */
  public KeyRingEditor publishKey(KeyKind kind) {
    if (findKey(kind, KeyState.PUBLISHED).isEmpty()) {
      generateKey(kind, 1);
    }
    return this;
  }

  /** Certifies the published key and makes it the active one. Only now can phones learn of it. */
  public KeyRingEditor activateKey(KeyKind kind, long nowMillis) {
    KeyEntry published =
        findKey(kind, KeyState.PUBLISHED)
            .orElseThrow(() -> new IllegalArgumentException("no " + kind + " key is published"));
    kind.getPurpose().ifPresent(purpose -> certifyKey(purpose, published, nowMillis));
    findKey(kind, KeyState.ACTIVE)
        .ifPresent(active -> replaceEntry(active, active.withState(KeyState.RETAINED)));
    replaceEntry(published, published.withState(KeyState.ACTIVE));
    return this;
  }

  /**
   * Activates a signing and a sealing key that no earlier cluster had. Phones seal to the highest
   * id, and tell the restored cluster's verdicts from older ones by the signing key.
   *
   * <p>An earlier restore of the same backup may have left no record here. So the ids also grow
   * with the time since the backup's end, logarithmically, because they have only 15 bits.
   *
   * @param usedEntries keys whose ids are taken, even if this ring lacks them
   */
  void rotateAfterRestore(long restoredToMillis, long nowMillis, List<KeyEntry> usedEntries) {
    for (KeyKind kind : KeyKind.values()) {
      // The old cluster may have activated it, and no later rotation may take it for a new key.
      findKey(kind, KeyState.PUBLISHED).ifPresent(published -> activateKey(kind, nowMillis));
    }
    for (KeyKind kind : List.of(KeyKind.SIGNING, KeyKind.SEALING)) {
      int skippedCount =
          Math.max(0, findHighestId(usedEntries, kind) - findHighestId(entries, kind));
      int unusedCount = Short.MAX_VALUE - findHighestId(entries, kind);
      double delaySeconds = Math.max(0, nowMillis - restoredToMillis) / 1e3;
      int delayCount = (int) (unusedCount * Math.log1p(delaySeconds) / RESTORE_ID_DIVISOR);
      generateKey(kind, Math.max(skippedCount, delayCount) + RESTORE_ID_INCREMENT);
      activateKey(kind, nowMillis);
    }
  }

  /** Adds the epoch that starts with the active signing key. */
  void addRestoreEpoch(long restoredToMillis) {
    int signingKeyId = findKey(KeyKind.SIGNING, KeyState.ACTIVE).orElseThrow().id();
    KeyCertificate statement =
        new RestoreEpoch(signingKeyId, restoredToMillis).signStatement(offlineKeys.root());
    publicKeys = publicKeys.addKeys(CRYPTO, List.of(statement), List.of());
  }

  /** Revokes a key that is not active. Revoking it again changes nothing. */
  public KeyRingEditor revokeKey(KeyKind kind, int id) {
    if (kind == KeyKind.ADDRESS) {
      throw new IllegalArgumentException(
          "address keys cannot be revoked, because payments that are being carried name them");
    }
    KeyEntry entry =
        findKey(kind, id)
            .orElseThrow(
                () -> new IllegalArgumentException(kind + " key " + id + " does not exist"));
    if (entry.state() == KeyState.ACTIVE) {
      throw new IllegalArgumentException(kind + " key " + id + " is active; rotate it first");
    }
    if (entry.state() != KeyState.REVOKED) {
      int replacementId = findKey(kind, KeyState.ACTIVE).orElseThrow().id();
      replaceEntry(entry, new KeyEntry(kind, id, KeyState.REVOKED, replacementId));
      List<KeyRevocation> revocations =
          kind.getPurpose().map(purpose -> offlineKeys.root().revokeKey(purpose, id)).stream()
              .toList();
      publicKeys = publicKeys.addKeys(CRYPTO, List.of(), revocations);
    }
    return this;
  }

  public boolean hasRecipient(String name) {
    return wrappingKeysByName.containsKey(name);
  }

  /** Gives the server {@code name} every key. */
  public KeyRingEditor addRecipient(String name, Curve25519Key wrappingKey) {
    Curve25519Key existing = wrappingKeysByName.putIfAbsent(name, wrappingKey);
    if (existing != null && !existing.equals(wrappingKey)) {
      throw new IllegalArgumentException(
          name + " is already a recipient, with another wrapping key");
    }
    return this;
  }

  /**
   * Withholds this and later versions from the server {@code name}. It keeps the keys that it had,
   * so none of those can be activated any more.
   */
  public KeyRingEditor removeRecipient(String name) {
    if (wrappingKeysByName.remove(name) != null) {
      retirePublishedKeys();
    }
    return this;
  }

  /**
   * Adds the address and enrolment keys of {@code ring}, each in the later of its two states. No
   * public statement shows their activation or revocation.
   *
   * @return false if the rings have activated different keys under one id
   */
  boolean mergeMacKeys(KeyRing ring) {
    List<SecretBytes> otherSecrets = ring.unwrapSecrets(offlineKeys.wrappingKey());
    for (int index = 0; index < otherSecrets.size(); index++) {
      KeyEntry other = ring.entries().get(index);
      if (other.kind().getPurpose().isEmpty() && !mergeKey(other, otherSecrets.get(index))) {
        return false;
      }
    }
    return true;
  }

  private boolean mergeKey(KeyEntry other, SecretBytes secret) {
    KeyEntry known = findKey(other.kind(), other.id()).orElse(null);
    if (known == null) {
      entries.add(other);
      secrets.add(secret);
      return true;
    }
    int index = entries.indexOf(known);
    // A key that was saved as published may never have reached the cluster.
    boolean isCompatible =
        secrets.get(index).equals(secret)
            || known.state() == KeyState.PUBLISHED
            || other.state() == KeyState.PUBLISHED;
    if (other.state().getCode() > known.state().getCode()) {
      entries.set(index, other);
      secrets.set(index, secret);
    }
    return isCompatible;
  }

  /** Prevents the activation of the keys that servers already have. */
  public void retirePublishedKeys() {
    entries.replaceAll(
        entry -> entry.state() == KeyState.PUBLISHED ? entry.withState(KeyState.RETAINED) : entry);
  }

  /** Returns the signed document. */
  public byte[] signRing() {
    List<Recipient> recipients = new ArrayList<>();
    wrappingKeysByName.forEach(
        (name, key) -> recipients.add(Recipient.wrapSecrets(CRYPTO, random, name, key, secrets)));
    return new KeyRing(version, protocolVersion, publicKeys, entries, recipients)
        .encode(offlineKeys.root());
  }

  private void generateKey(KeyKind kind, int idIncrement) {
    Protocol.requireRange("key count", entries.size() + 1L, 1, KeyRing.MAX_KEY_COUNT);
    int highestId = findHighestId(entries, kind);
    Protocol.requireRange("key id", (long) highestId + idIncrement, 1, Short.MAX_VALUE);
    entries.add(new KeyEntry(kind, highestId + idIncrement, KeyState.PUBLISHED, 0));
    secrets.add(SecretBytes.generate(random));
  }

  private static int findHighestId(List<KeyEntry> entries, KeyKind kind) {
    return entries.stream()
        .filter(entry -> entry.kind() == kind)
        .mapToInt(KeyEntry::id)
        .max()
        .orElse(0);
  }

  private void certifyKey(KeyPurpose purpose, KeyEntry entry, long nowMillis) {
    SecretBytes secret = secrets.get(entries.indexOf(entry));
    byte[] publicKey =
        switch (purpose) {
          case SIGNING -> CRYPTO.importEd25519Key(secret).getPublicKey();
          case SEALING -> CRYPTO.importX25519Key(secret).getPublicKey();
        };
    KeyCertificate certificate =
        offlineKeys
            .root()
            .certifyKey(
                purpose, entry.id(), publicKey, nowMillis, nowMillis + KEY_LIFETIME.toMillis());
    publicKeys = publicKeys.addKeys(CRYPTO, List.of(certificate), List.of());
  }

  private Optional<KeyEntry> findKey(KeyKind kind, int id) {
    return entries.stream().filter(entry -> entry.kind() == kind && entry.id() == id).findFirst();
  }

  private Optional<KeyEntry> findKey(KeyKind kind, KeyState state) {
    return entries.stream()
        .filter(entry -> entry.kind() == kind && entry.state() == state)
        .findFirst();
  }

  private void replaceEntry(KeyEntry entry, KeyEntry replacement) {
    entries.set(entries.indexOf(entry), replacement);
  }
}
