package org.offpay.crypto.keyring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.keys.Curve25519Key;

/** The files that hold the offline keys and each server's wrapping key, readable by their owner. */
public final class KeyFiles {
  static final String ROOT_KEY = "root-key.json";
  private static final String WRAPPING_KEY = "wrapping-key.json";

  private KeyFiles() {}

  /**
   * Generates a new bank's keys. Writes the offline keys, and each server's wrapping key with
   * version 0 of the key ring.
   *
   * @param serverDirectories by server name
   */
  public static KeyRing initializeBank(
      Path offlineDirectory, Map<String, Path> serverDirectories, long nowMillis)
      throws IOException {
    OfflineKeys offlineKeys =
        OfflineKeys.importKeys(
            createSecret(offlineDirectory.resolve(ROOT_KEY)),
            createSecret(offlineDirectory.resolve(WRAPPING_KEY)));
    return distributeRing(
        KeyRingEditor.createRing(offlineKeys, nowMillis), offlineDirectory, serverDirectories);
  }

  public static OfflineKeys readOfflineKeys(Path offlineDirectory) {
    return readOfflineKeys(offlineDirectory, readWrappingKey(offlineDirectory));
  }

  /**
   * Reads only the root key, so that a caller that needs {@code wrappingSecret} unlocks it once.
   */
  public static OfflineKeys readOfflineKeys(Path offlineDirectory, SecretBytes wrappingSecret) {
    Path rootFile = offlineDirectory.resolve(ROOT_KEY);
    if (!Files.exists(rootFile)) {
      throw new ConfigException(
          rootFile + " is missing: this command needs the root key, so copy it back");
    }
    return OfflineKeys.importKeys(SecretFiles.readSecret(rootFile), wrappingSecret);
  }

  /** Returns whether the root key is present and needs no passphrase. */
  public static boolean hasPlainRootKey(Path offlineDirectory) {
    Path file = offlineDirectory.resolve(ROOT_KEY);
    return Files.exists(file) && !SecretFiles.isProtected(file);
  }

  /** Derives a server's wrapping key, so that any copy of the offline directory can wrap for it. */
  public static SecretBytes deriveWrappingKey(
      SecretBytes offlineSecret, String clusterId, String serverName) {
    return new SecretBytes(
        Sha256.computeMac(
            offlineSecret.exposeBytes(),
            ("offpay/v1/wrapping-key " + clusterId + " " + serverName).getBytes(UTF_8)));
  }

  public static Curve25519Key computePublicKey(SecretBytes wrappingSecret) {
    return new Curve25519Key(
        PortableCryptoProvider.INSTANCE.importX25519Key(wrappingSecret).getPublicKey());
  }

  static void copyOfflineKeys(Path sourceDirectory, Path targetDirectory) throws IOException {
    for (String name : List.of(ROOT_KEY, WRAPPING_KEY)) {
      DurableFiles.write(
          targetDirectory.resolve(name), Files.readAllBytes(sourceDirectory.resolve(name)));
    }
  }

  public static boolean hasWrappingKey(Path directory) {
    return Files.exists(getWrappingKeyFile(directory));
  }

  public static Path getWrappingKeyFile(Path directory) {
    return directory.resolve(WRAPPING_KEY);
  }

  public static SecretBytes readWrappingKey(Path directory) {
    return SecretFiles.readSecret(directory.resolve(WRAPPING_KEY));
  }

  /** Generates a wrapping key unless {@code directory} has one, and returns its public key. */
  public static Curve25519Key createWrappingKey(Path directory) throws IOException {
    return computePublicKey(createSecret(directory.resolve(WRAPPING_KEY)));
  }

  /** Writes the key ring with which a process starts for the first time. */
  public static void writeInitialRing(Path directory, KeyRingDocument document) throws IOException {
    ConfigCodec.write(FileNames.getInitialDocumentFile(directory, KeyRingDocument.NAME), document);
  }

  static KeyRing distributeRing(
      KeyRingEditor editor, Path offlineDirectory, Map<String, Path> serverDirectories)
      throws IOException {
    for (Map.Entry<String, Path> server : new TreeMap<>(serverDirectories).entrySet()) {
      editor.addRecipient(server.getKey(), createWrappingKey(server.getValue()));
    }
    KeyRingDocument document = new KeyRingDocument(editor.signRing());
    for (Path directory : serverDirectories.values()) {
      writeInitialRing(directory, document);
    }
    OfflineRing.saveRing(offlineDirectory, document);
    return document.decodeRing();
  }

  /** An existing secret is kept, because it could not be recovered. */
  private static SecretBytes createSecret(Path file) throws IOException {
    if (!Files.exists(file)) {
      SecretFiles.writeSecret(file, SecretBytes.generate(new SecureRandom()));
    }
    return SecretFiles.readSecret(file);
  }
}
