package org.offpay.cli.wallet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.client.ApiClient;
import org.offpay.io.DurableFiles;
import org.offpay.io.UserState;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.relay.RelayLimits;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.relay.store.RelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;
import org.offpay.wallet.store.FileSigningCounter;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.SqliteWalletStore;

/** The open files of one wallet. Only their owner can read them. */
final class WalletDirectory implements Closeable {
  private static final String KEY_FILE = "wallet.key";
  private static final String STAGED_KEY_PREFIX = "wallet.key.new-";
  private static final String FORMER_KEY_FILE = "former.key";
  private static final String STORE_FILE = "wallet.db";
  private static final String GATEWAYS_FILE = "gateways.json";
  private static final String RELAY_DIRECTORY = "relay";
  private static final String RELAY_FILE = "records";
  private static final String DEPOT_MARKER_FILE = "depot";

  private final Path path;
  private final Path keyFile;
  private final SqliteWalletStore store;
  private final Device device;
  private @Nullable ApiClient client;

  /** Work on a phone whose relay store is locked. */
  interface RelayWork<T> {
    T runOn(OffpayPhone phone) throws IOException;
  }

  private WalletDirectory(Path path, String keyFileName) throws IOException {
    this.keyFile = path.resolve(keyFileName);
    SigningKey key = readKey(keyFile);
    Path formerKeyFile = path.resolve(FORMER_KEY_FILE);
    SigningKey formerKey = Files.exists(formerKeyFile) ? readKey(formerKeyFile) : null;
    this.path = path;
    this.store = new SqliteWalletStore(path.resolve(STORE_FILE));
    this.device =
        Device.of(store, key).withSigningCounter(openSigningCounter(key)).withFormerKey(formerKey);
  }

  /** Returns whether an enrolment has finished. Its last step is {@link #saveGateways}. */
  static boolean isEnrolled(Path path) {
    return Files.exists(path.resolve(GATEWAYS_FILE));
  }

  static WalletDirectory open(Path path) throws IOException {
    if (!isEnrolled(path)) {
      throw new IllegalArgumentException(
          "no wallet in " + path + ": pass --directory, or run 'offpay wallet enrol'");
    }
    return new WalletDirectory(path, KEY_FILE);
  }

  /**
   * Creates what is missing. An interrupted enrolment must be repeated with the same key, but any
   * other {@code code} gets a new one, which no earlier copy of the directory has.
   */
  static WalletDirectory create(Path path, String code) throws IOException {
    boolean hasUnfinishedKey = !isEnrolled(path) && Files.exists(path.resolve(KEY_FILE));
    byte[] codeDigest = Sha256.computeDigest(code.strip().getBytes(StandardCharsets.UTF_8));
    String keyFileName =
        hasUnfinishedKey
            ? KEY_FILE
            : STAGED_KEY_PREFIX + HexFormat.of().formatHex(codeDigest, 0, 8);
    writeIfAbsent(
        path.resolve(keyFileName), SecretBytes.generate(new SecureRandom()).exposeBytes());
    writeIfAbsent(path.resolve(STORE_FILE), new byte[0]);
    return new WalletDirectory(path, keyFileName);
  }

  /** Makes this enrolment's key the wallet's, and deletes every staged key. */
  void activateNewKey() throws IOException {
    Path activeFile = path.resolve(KEY_FILE);
    if (Files.exists(activeFile) && Files.mismatch(activeFile, keyFile) >= 0) {
      DurableFiles.write(path.resolve(FORMER_KEY_FILE), Files.readAllBytes(activeFile));
    }
    DurableFiles.write(activeFile, Files.readAllBytes(keyFile));
    deleteStagedKeys();
  }

  void deleteStagedKeys() throws IOException {
    try (DirectoryStream<Path> stagedFiles =
        Files.newDirectoryStream(path, STAGED_KEY_PREFIX + "*")) {
      for (Path file : stagedFiles) {
        Files.delete(file);
      }
    }
  }

  /**
   * Returns the directory's device with its present key, if that is enrolled as an added device.
   */
  Optional<Device> findAddedDevice() throws IOException {
    if (!isEnrolled(path)) {
      return Optional.empty();
    }
    Device present = Device.of(store, readKey(path.resolve(KEY_FILE)));
    try {
      return Wallet.open(present).findAddedDevice().map(unused -> present);
    } catch (WalletException interruptedEnrolment) {
      return Optional.empty();
    }
  }

  Device getDevice() {
    return device;
  }

  Wallet openWallet() {
    return Wallet.open(device);
  }

  OnlineWallet connectWallet() throws IOException {
    return new OnlineWallet(openWallet(), getClient());
  }

  /** Runs {@code work} while other processes wait for the relay's store. */
  <T> T runWithRelay(RelayWork<T> work) throws IOException {
    try (FileRelayStore relayStore = new FileRelayStore(resolveRelayFile(RELAY_FILE))) {
      return work.runOn(createPhone(relayStore));
    }
  }

  /** Returns the relay's store, unless another process has it open. */
  Optional<FileRelayStore> tryLockRelayStore() throws IOException {
    return FileRelayStore.tryOpen(resolveRelayFile(RELAY_FILE));
  }

  /** Returns a phone that waits for no other process, and whose relay's changes are not saved. */
  OffpayPhone openWithRelaySnapshot() throws IOException {
    return createPhone(FileRelayStore.openSnapshot(resolveRelayFile(RELAY_FILE)));
  }

  void setDepot(boolean isDepot) throws IOException {
    if (isDepot) {
      writeIfAbsent(resolveRelayFile(DEPOT_MARKER_FILE), new byte[0]);
    } else {
      Files.deleteIfExists(resolveRelayFile(DEPOT_MARKER_FILE));
    }
  }

  ApiClient getClient() throws IOException {
    if (client == null) {
      client = readGateways().createClient();
    }
    return client;
  }

  void saveGateways(GatewaySettings settings) throws IOException {
    DurableFiles.write(path.resolve(GATEWAYS_FILE), ApiJson.write(settings));
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    store.close();
  }

  private OffpayPhone createPhone(RelayStore relayStore) throws IOException {
    // At a terminal each contact is deliberate, so the peer gets everything and may fill the store.
    return createPhone(
        relayStore,
        RelayOptions.createDefault()
            .withRouting(Routing.EPIDEMIC)
            .withLimits(RelayLimits.DEFAULT.withoutPeerQuota()));
  }

  /** Depot mode overrides {@code options}. */
  OffpayPhone createPhone(RelayStore relayStore, RelayOptions options) throws IOException {
    boolean isDepot = Files.exists(resolveRelayFile(DEPOT_MARKER_FILE));
    return new OffpayPhone(
        openWallet(), relayStore, isDepot ? options.asDepot() : options, getClient());
  }

  private Path resolveRelayFile(String name) throws IOException {
    Path relayDirectory = path.resolve(RELAY_DIRECTORY);
    DurableFiles.createDirectories(relayDirectory);
    return relayDirectory.resolve(name);
  }

  /** The counter is in the user's state directory, so a copy of the wallet does not include it. */
  private static SigningCounter openSigningCounter(SigningKey key) {
    Path directory = UserState.getDirectory();
    try {
      DurableFiles.createDirectories(directory);
    } catch (IOException e) {
      // A service account without a home can still pay and accept.
      return SigningCounter.NONE;
    }
    return new FileSigningCounter(directory.resolve(DeviceId.of(WalletKey.of(key)) + ".counter"));
  }

  private GatewaySettings readGateways() throws IOException {
    Path file = path.resolve(GATEWAYS_FILE);
    try {
      return ApiJson.readRequest(Files.readAllBytes(file), GatewaySettings.class);
    } catch (ApiException e) {
      throw new IllegalArgumentException(file + ": " + e.getProblem().detail(), e);
    }
  }

  private static SigningKey readKey(Path file) throws IOException {
    return PortableCryptoProvider.INSTANCE.importP256Key(new SecretBytes(Files.readAllBytes(file)));
  }

  private static void writeIfAbsent(Path file, byte[] content) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.write(file, content);
    }
  }
}
