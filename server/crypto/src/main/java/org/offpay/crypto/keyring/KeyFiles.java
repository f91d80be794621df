package org.offpay.crypto.keyring;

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
import org.offpay.protocol.keys.Curve25519Key;

/** The files that hold the offline keys and each server's wrapping key, readable by their owner. */
public final class KeyFiles {
  private static final String ROOT_KEY = "root-key.json";
  private static final String WRAPPING_KEY = "wrapping-key.json";

  private record SecretFile(byte[] secret) {}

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
    return OfflineKeys.importKeys(
        readSecret(offlineDirectory.resolve(ROOT_KEY)), readWrappingKey(offlineDirectory));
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
    return readSecret(directory.resolve(WRAPPING_KEY));
  }

  /** Generates a wrapping key unless {@code directory} has one, and returns its public key. */
  public static Curve25519Key createWrappingKey(Path directory) throws IOException {
    SecretBytes secret = createSecret(directory.resolve(WRAPPING_KEY));
    return new Curve25519Key(
        PortableCryptoProvider.INSTANCE.importX25519Key(secret).getPublicKey());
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
      ConfigCodec.write(
          file, new SecretFile(SecretBytes.generate(new SecureRandom()).exposeBytes()));
    }
    return readSecret(file);
  }

  @SuppressWarnings("UnusedException")
  private static SecretBytes readSecret(Path file) {
    byte[] content = ConfigCodec.readBytes(file);
    try {
      return new SecretBytes(
          ConfigCodec.decode(content, SecretFile.class, file.toString()).secret());
    } catch (RuntimeException e) {
      // The parser's message quotes the content, so neither it nor the cause is passed on.
      throw new ConfigException(
          file
              + " is damaged: expected JSON with format_version 1 and a Base64 secret of 32 bytes");
    }
  }
}
