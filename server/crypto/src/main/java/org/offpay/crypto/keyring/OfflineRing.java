package org.offpay.crypto.keyring;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.offpay.cluster.config.FileNames;
import org.offpay.protocol.BankId;
import org.offpay.protocol.keys.KeyCertificate;

/**
 * The copy of the latest key ring in the offline directory. Every change of the ring needs that
 * directory anyway, so a restore from any backup forgets no key and no revocation.
 */
public final class OfflineRing {
  private final Path offlineDirectory;
  private final OfflineKeys offlineKeys;

  /** Reads the offline keys, and fails unless they belong to the bank {@code bankId}. */
  public OfflineRing(Path offlineDirectory, BankId bankId) {
    this.offlineDirectory = offlineDirectory;
    offlineKeys = KeyFiles.readOfflineKeys(offlineDirectory);
    if (!bankId.equals(offlineKeys.root().getBankId())) {
      throw new IllegalArgumentException(
          offlineDirectory + " does not hold the root key of bank " + bankId);
    }
  }

  /** Call it before the cluster gets {@code document}, so that the copy is never behind. */
  public static void saveRing(Path offlineDirectory, KeyRingDocument document) throws IOException {
    KeyFiles.writeInitialRing(offlineDirectory, document);
  }

  /** Returns the ring that {@link #saveRing} wrote. Releases before 0.5.0 kept no copy. */
  public static Optional<KeyRingDocument> findRing(Path directory) {
    return Files.exists(FileNames.getInitialDocumentFile(directory, KeyRingDocument.NAME))
        ? Optional.of(KeyRingDocument.TYPE.readInitialValue(directory))
        : Optional.empty();
  }

  /**
   * Writes the offline directory and version 0 of the key ring of a restored cluster. The ring has
   * every earlier key, a new signing and sealing key, and the {@link RestoreEpoch}.
   *
   * @param savedRings the rings in the backup
   * @param restoredRing that of an earlier restore, which this directory may lack
   * @param serverDirectories by server name
   * @param isRehearsal leaves this directory unchanged, since the old cluster goes on rotating keys
   */
  public KeyRing restoreBank(
      List<KeyRing> savedRings,
      Optional<KeyRing> restoredRing,
      long restoredToMillis,
      long nowMillis,
      Path newOfflineDirectory,
      Map<String, Path> serverDirectories,
      boolean isRehearsal)
      throws IOException {
    KeyRingEditor editor = mergeRings(savedRings, restoredRing);
    editor.rotateAfterRestore(
        restoredToMillis, nowMillis, restoredRing.map(KeyRing::entries).orElse(List.of()));
    // Another restore with this directory must not reuse the ids. It needs only its own epoch.
    if (!isRehearsal) {
      saveRing(offlineDirectory, new KeyRingDocument(editor.signRing()));
    }
    editor.addRestoreEpoch(restoredToMillis);
    KeyFiles.copyOfflineKeys(offlineDirectory, newOfflineDirectory);
    return KeyFiles.distributeRing(editor, newOfflineDirectory, serverDirectories);
  }

  /** Versions restart with each restore, but keys and statements are only ever added. */
  private KeyRingEditor mergeRings(List<KeyRing> savedRings, Optional<KeyRing> restoredRing) {
    List<KeyRing> rings = new ArrayList<>(savedRings);
    findRing(offlineDirectory).map(KeyRingDocument::decodeRing).ifPresent(rings::add);
    // If it lacks a key, the bank went on without that restore, or has recorded a later state.
    restoredRing
        .filter(
            restored ->
                rings.stream()
                    .map(OfflineRing::listStatements)
                    .allMatch(listStatements(restored)::containsAll))
        .ifPresent(rings::add);
    KeyRing latest =
        Collections.max(
            rings,
            Comparator.comparingInt((KeyRing ring) -> listStatements(ring).size())
                .thenComparingLong(OfflineRing::countAsymmetricKeys));
    KeyRingEditor editor = KeyRingEditor.restartRing(offlineKeys, latest);
    for (KeyRing ring : rings) {
      if (!listStatements(latest).containsAll(listStatements(ring)) || !editor.mergeMacKeys(ring)) {
        throw new IllegalArgumentException(
            "the key rings in the backup and in "
                + offlineDirectory
                + " each have keys that the other lacks: pass the offline directory that the"
                + " last 'offpay keys' command used. If that is lost and the backup is newer, remove"
                + " key-ring.json from this one");
      }
    }
    return editor;
  }

  private static long countAsymmetricKeys(KeyRing ring) {
    return ring.entries().stream().filter(entry -> entry.kind().getPurpose().isPresent()).count();
  }

  private static List<Object> listStatements(KeyRing ring) {
    return Stream.<Object>concat(
            ring.publicKeys().getCertificates().stream()
                .map(KeyCertificate::publicKey)
                .filter(key -> !key.equals(ring.publicKeys().getRootKey())),
            ring.publicKeys().getRevocations().stream())
        .toList();
  }
}
