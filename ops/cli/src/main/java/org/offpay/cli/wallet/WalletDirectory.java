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
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.SqliteWalletStore;

/** The open files of one wallet. Only their owner can read them. */
final class WalletDirectory implements Closeable {
  private static final String KEY_FILE = "wallet.key";
  private static final String STORE_FILE = "wallet.db";
  private static final String GATEWAYS_FILE = "gateways.json";
  private static final String RELAY_DIRECTORY = "relay";

  private final Path path;
  private final SqliteWalletStore store;
  private final Device device;
  private @Nullable ApiClient client;

  private WalletDirectory(Path path) throws IOException {
    SecretBytes scalar = new SecretBytes(Files.readAllBytes(path.resolve(KEY_FILE)));
    this.path = path;
    this.store = new SqliteWalletStore(path.resolve(STORE_FILE));
    this.device = Device.of(store, PortableCryptoProvider.INSTANCE.importP256Key(scalar));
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
    return new WalletDirectory(path);
  }

  /** Creates what is missing. An interrupted enrolment must be repeated with the same key. */
  static WalletDirectory create(Path path) throws IOException {
    writeIfAbsent(path.resolve(KEY_FILE), SecretBytes.generate(new SecureRandom()).exposeBytes());
    writeIfAbsent(path.resolve(STORE_FILE), new byte[0]);
    return new WalletDirectory(path);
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

  RelaySession openRelaySession() throws IOException {
    Path relayDirectory = path.resolve(RELAY_DIRECTORY);
    DurableFiles.createDirectories(relayDirectory);
    return new RelaySession(openWallet(), new FileRelayStore(relayDirectory.resolve("records")));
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
