package org.offpay.admin;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyEntry;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyGrant;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingEditor;
import org.offpay.crypto.keyring.KeyState;
import org.offpay.crypto.keyring.OfflineKeys;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.crypto.keyring.Recipient;
import org.offpay.crypto.keyring.SecretFiles;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.transport.Futures;

/** Changes the key ring of a running cluster. Each change needs the offline directory. */
public final class KeyOperations {
  private static final String VERSION_METRIC = "offpay_gateway_key_ring_version";
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterAdmin admin;
  private final DocumentWatcher<KeyRingDocument> watcher;

  // Unlocked at most once, because each may prompt for a passphrase.
  private @Nullable SecretBytes offlineSecret;
  private @Nullable OfflineKeys offlineKeys;

  public KeyOperations(ClusterAdmin admin) {
    this.admin = admin;

    KeyRingDocument initial =
        KeyRingDocument.TYPE.readInitialValue(admin.getDirectory().getOperatorDirectory());
    watcher = admin.getLedger().getDocuments().watchDocument(KeyRingDocument.TYPE, initial);
  }

  /** Reads the current key ring from shard 0. */
  public KeyRing fetchRing() {
    return fetchDocument().decodeRing();
  }

  /** Reads the current key ring from shard 0, in its signed form. */
  public KeyRingDocument fetchDocument() {
    return watcher.refresh().join().value();
  }

  /**
   * Publishes a new key of each kind, and activates them once every running gateway has them.
   * Repeating it completes an interrupted rotation.
   */
  public KeyRing rotateKeys(Set<KeyKind> kinds) {
    admin.getDirectory().requireOfflineDirectory();
    Topology topology = admin.fetchTopology();
    if (ServerId.listServers(topology).stream().anyMatch(server -> isLockedOut(topology, server))) {
      updateRing(KeyRingEditor::retirePublishedKeys);
    }
    KeyRing published = distributeChange(editor -> kinds.forEach(editor::publishKey));
    List<KeyEntry> newKeys =
        published.entries().stream()
            .filter(key -> key.state() == KeyState.PUBLISHED && kinds.contains(key.kind()))
            .toList();
    long timeMillis = admin.getLedger().callShard(0, new ReadShard()).join().timeMillis();
    KeyRing rotated =
        distributeChange(
            editor ->
                newKeys.stream()
                    .filter(editor::hasEntry)
                    .forEach(key -> editor.activateKey(key.kind(), timeMillis)));
    for (KeyEntry key : newKeys) {
      if (rotated.getActiveKey(key.kind()).id() < key.id()) {
        throw new IllegalStateException(
            "%s key %d was withdrawn before its activation, by a revocation or a server's removal: repeat this command"
                .formatted(key.kind(), key.id()));
      }
    }
    return rotated;
  }

  /** Revokes a key that is not active, and waits until every running gateway knows. */
  public KeyRing revokeKey(KeyKind kind, int id) {
    KeyRing ring = distributeChange(editor -> editor.revokeKey(kind, id));
    RevocationPropagation.waitForNodes(admin.getLedger(), watcher);
    return ring;
  }

  /**
   * Gives the keys to each node that a release before 0.8.0 created, and returns the wrapping key
   * files that those nodes need. Repeating it completes an interrupted change.
   */
  public List<Path> shareWithNodes() throws IOException {
    admin.getDirectory().requireOfflineDirectory();
    Topology topology = admin.fetchTopology();
    Map<String, Curve25519Key> keysByName =
        fetchRing().recipients().stream().collect(toMap(Recipient::name, Recipient::publicKey));
    List<Path> files = new ArrayList<>();
    for (ServerId server : ServerId.listServers(topology)) {
      Path file = KeyFiles.getWrappingKeyFile(admin.getDirectory().getServerDirectory(server));
      Curve25519Key current = keysByName.get(server.toString());
      // An earlier change of the ring has made each node a recipient, under its derived key.
      if (server.isNode()
          && !isLockedOut(topology, server)
          && (current == null
              || (!Files.exists(file)
                  && current.equals(KeyFiles.computePublicKey(deriveWrappingKey(server)))))) {
        SecretFiles.writeSecret(file, deriveWrappingKey(server));
        files.add(file);
      }
    }
    if (!files.isEmpty()) {
      updateRing(editor -> {});
    }
    return files;
  }

  /**
   * Gives a new server the current keys, and leaves the ring unchanged, so it needs no root key.
   */
  void grantKeys(ServerId server) throws IOException {
    KeyGrant.writeGrant(
        admin.getDirectory().getServerDirectory(server),
        server.toString(),
        deriveWrappingKey(server),
        fetchDocument(),
        getOfflineSecret());
  }

  /**
   * Commits an idempotent change, after the additions and removals that were made without the root
   * key.
   */
  KeyRingDocument updateRing(Consumer<KeyRingEditor> change) {
    Path offlineDirectory = admin.getDirectory().requireOfflineDirectory();
    if (offlineKeys == null) {
      offlineKeys = KeyFiles.readOfflineKeys(offlineDirectory, getOfflineSecret());
    }
    OfflineKeys keys = offlineKeys;
    Topology topology = admin.fetchTopology();
    return watcher
        .update(
            document -> {
              KeyRing ring = document.decodeRing();
              KeyRingEditor editor = KeyRingEditor.editRing(keys, ring);
              ring.recipients().stream()
                  .map(Recipient::name)
                  .filter(name -> ServerId.isServerName(name) && topology.isHolderRevoked(name))
                  .forEach(editor::removeRecipient);
              for (ServerId server : ServerId.listServers(topology)) {
                if (!editor.hasRecipient(server.toString()) && !isLockedOut(topology, server)) {
                  editor.addRecipient(
                      server.toString(), KeyFiles.computePublicKey(deriveWrappingKey(server)));
                }
              }
              change.accept(editor);
              return saveOffline(offlineDirectory, new KeyRingDocument(editor.signRing()));
            })
        .join()
        .value();
  }

  private SecretBytes deriveWrappingKey(ServerId server) {
    return KeyFiles.deriveWrappingKey(
        getOfflineSecret(), admin.getDirectory().readConfig().clusterId(), server.toString());
  }

  private SecretBytes getOfflineSecret() {
    if (offlineSecret == null) {
      offlineSecret = KeyFiles.readWrappingKey(admin.getDirectory().requireOfflineDirectory());
    }
    return offlineSecret;
  }

  /**
   * A gateway that is down is not awaited: it asks for the ring before it refuses an unknown key.
   */
  private KeyRing distributeChange(Consumer<KeyRingEditor> change) {
    KeyRing ring = updateRing(change).decodeRing();
    Topology topology = admin.fetchTopology();
    for (Topology.Gateway gateway : topology.gateways()) {
      ServerId server = ServerId.ofGateway(gateway.id());
      if (!isLockedOut(topology, server)) {
        waitForAdoption(server, gateway.getMonitoringAddress(), ring.version());
      }
    }
    return ring;
  }

  /** Such a server gets no ring, and a thief may control what it reports. */
  private boolean isLockedOut(Topology topology, ServerId server) {
    List<String> serialNumbers =
        new CertificateAuthority(admin.getDirectory().getPath())
            .listSerialNumbers(server.toString());
    return !serialNumbers.isEmpty()
        && serialNumbers.stream()
            .allMatch(serial -> topology.isCertificateRevoked(serial, server.toIdentity(topology)));
  }

  private void waitForAdoption(ServerId server, Address address, long expectedVersion) {
    try {
      Polling.waitForValue(
          ADOPTION_TIMEOUT,
          () -> admin.getMonitoring().readMetric(address, VERSION_METRIC),
          reported ->
              reported
                  .filter(version -> version < expectedVersion)
                  .map(
                      version ->
                          "%s has key ring version %d, expected %d"
                              .formatted(server, version.longValue(), expectedVersion)));
    } catch (IllegalStateException | CompletionException e) {
      throw new IllegalStateException(
          "%1$s does not confirm the key ring; repair it or, if it is stolen, run 'offpay topology remove %1$s --discard-spool', then repeat this command"
              .formatted(server),
          Futures.unwrapError(e));
    }
  }

  private static KeyRingDocument saveOffline(Path offlineDirectory, KeyRingDocument document) {
    try {
      OfflineRing.saveRing(offlineDirectory, document);
      return document;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot save the key ring in " + offlineDirectory + ", so it is unchanged: " + e, e);
    }
  }
}
