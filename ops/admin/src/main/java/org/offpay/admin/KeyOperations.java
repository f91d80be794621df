package org.offpay.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyEntry;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingEditor;
import org.offpay.crypto.keyring.KeyState;
import org.offpay.crypto.keyring.OfflineKeys;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.crypto.keyring.Recipient;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.transport.Futures;

/** Changes the key ring of a running cluster. Each change needs the offline directory. */
public final class KeyOperations {
  private static final String VERSION_METRIC = "offpay_gateway_key_ring_version";
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterAdmin admin;
  private final DocumentWatcher<KeyRingDocument> watcher;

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
    List<String> recipientNames = fetchRing().recipients().stream().map(Recipient::name).toList();
    Map<String, Curve25519Key> wrappingKeysByName = new LinkedHashMap<>();
    List<Path> files = new ArrayList<>();
    for (ServerId server : ServerId.listServers(topology)) {
      if (server.isNode()
          && !recipientNames.contains(server.toString())
          && !isLockedOut(topology, server)) {
        Path directory = admin.getDirectory().getServerDirectory(server);
        wrappingKeysByName.put(server.toString(), KeyFiles.createWrappingKey(directory));
        files.add(KeyFiles.getWrappingKeyFile(directory));
      }
    }
    if (!files.isEmpty()) {
      updateRing(editor -> wrappingKeysByName.forEach(editor::addRecipient));
    }
    return files;
  }

  /** Commits an idempotent change. */
  KeyRingDocument updateRing(Consumer<KeyRingEditor> change) {
    Path offlineDirectory = admin.getDirectory().requireOfflineDirectory();
    OfflineKeys offlineKeys = KeyFiles.readOfflineKeys(offlineDirectory);
    return watcher
        .update(
            document -> {
              KeyRingEditor editor = KeyRingEditor.editRing(offlineKeys, document.decodeRing());
              change.accept(editor);
              return saveOffline(offlineDirectory, new KeyRingDocument(editor.signRing()));
            })
        .join()
        .value();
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
    return !serialNumbers.isEmpty() && topology.revokedCertificates().containsAll(serialNumbers);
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
