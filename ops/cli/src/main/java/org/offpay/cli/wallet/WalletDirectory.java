package org.offpay.cli.wallet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.client.ApiClient;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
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
import org.offpay.wallet.store.FileSigningCounter;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.SqliteWalletStore;

/** The open files of one wallet. Only their owner can read them. */
final class WalletDirectory implements Closeable {
  private static final String KEY_FILE = "wallet.key";
  private static final String NEW_KEY_FILE = "wallet.key.new";
  private static final String STORE_FILE = "wallet.db";
  private static final String GATEWAYS_FILE = "gateways.json";
  private static final String RELAY_DIRECTORY = "relay";
  private static final String RELAY_FILE = "records";
  private static final String DEPOT_MARKER_FILE = "depot";

  private final Path path;
  private final SqliteWalletStore store;
  private final Device device;
  private @Nullable ApiClient client;

  /** Work on a phone whose relay store is locked. */
  interface RelayWork<T> {
    T runOn(OffpayPhone phone) throws IOException;
  }

  private WalletDirectory(Path path, String keyFileName) throws IOException {
    SecretBytes scalar = new SecretBytes(Files.readAllBytes(path.resolve(keyFileName)));
    this.path = path;
    this.store = new SqliteWalletStore(path.resolve(STORE_FILE));
    SigningKey key = PortableCryptoProvider.INSTANCE.importP256Key(scalar);
    this.device = Device.of(store, key).withSigningCounter(openSigningCounter(key));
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

  /** Creates what is missing. An interrupted enrolment must be repeated with the same key. */
  static WalletDirectory create(Path path) throws IOException {
    // Every copy of the directory has the key that the bank has just replaced.
    String keyFileName = isEnrolled(path) ? NEW_KEY_FILE : KEY_FILE;
    writeIfAbsent(
        path.resolve(keyFileName), SecretBytes.generate(new SecureRandom()).exposeBytes());
    writeIfAbsent(path.resolve(STORE_FILE), new byte[0]);
    return new WalletDirectory(path, keyFileName);
  }

  /** Replaces the former key, if this enrolment has used a new one. */
  void activateNewKey() throws IOException {
    Path newKeyFile = path.resolve(NEW_KEY_FILE);
    if (isEnrolled(path) && Files.exists(newKeyFile)) {
      DurableFiles.write(path.resolve(KEY_FILE), Files.readAllBytes(newKeyFile));
      Files.delete(newKeyFile);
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
    RelayOptions options =
        RelayOptions.createDefault()
            .withRouting(Routing.EPIDEMIC)
            .withLimits(RelayLimits.DEFAULT.withoutPeerQuota());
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
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path directory =
        stateHome.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local/state/offpay")
            : Path.of(stateHome, "offpay");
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

  private static void writeIfAbsent(Path file, byte[] content) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.write(file, content);
    }
  }
}
