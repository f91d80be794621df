package org.offpay.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;
import org.offpay.wallet.store.FileSigningCounter;
import org.offpay.wallet.store.FileWalletStore;

/**
 * The files of one {@link OffpayPhone}, and its enrolment. The directory must be excluded from
 * backups, and only one process can have it open.
 *
 * <p>Each enrolment code gets a key of its own, which is recorded before the bank learns it. So an
 * enrolment that is interrupted at any point is either complete or can be repeated.
 */
public final class PhoneDirectory implements Closeable {
  private static final String SETTINGS_FILE_NAME = "settings.properties";
  private static final String KEY = "key";
  private static final String FORMER_KEY = "former_key";
  private static final String GATEWAY = "gateway";
  private static final String STAGED_KEY = "staged_key";
  private static final String STAGED_GATEWAY = "staged_gateway";

  private final Path directory;
  private final KeyRepository keys;
  private final ClientTls tls;
  private final Properties settings = new Properties();
  private final FileWalletStore store;
  private @Nullable FileRelayStore relayStore;
  private @Nullable ApiClient gateways;
  private @Nullable OffpayPhone phone;

  public PhoneDirectory(Path directory, KeyRepository keys, ClientTls tls) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.keys = keys;
    this.tls = tls;
    Path settingsFile = directory.resolve(SETTINGS_FILE_NAME);
    if (Files.exists(settingsFile)) {
      settings.load(new ByteArrayInputStream(Files.readAllBytes(settingsFile)));
    }
    store = new FileWalletStore(directory.resolve("wallet.log"));
  }

  /** Returns the phone, which stays the same until the next enrolment. It uses no network. */
  public synchronized Optional<OffpayPhone> findPhone() throws IOException {
    if (phone == null) {
      activateStagedKey();
      if (settings.containsKey(KEY)) {
        Wallet wallet = Wallet.open(createDevice(KEY, FORMER_KEY));
        closeConnections();
        relayStore = new FileRelayStore(directory.resolve("relay.log"));
        gateways = new ApiClient(List.of(URI.create(settings.getProperty(GATEWAY))), tls);
        phone = new OffpayPhone(wallet, relayStore, RelayOptions.createDefault(), gateways);
      }
    }
    return Optional.ofNullable(phone);
  }

  /**
   * Enrols, or enrols the same wallet again and keeps its payments. The caller must have stopped
   * using any earlier phone, and gets the current one from {@link #findPhone}, also after a
   * failure.
   */
  public synchronized void enrolPhone(EnrolmentLink link) throws IOException {
    Wallet earlier = findPhone().map(OffpayPhone::getWallet).orElse(null);
    phone = null;
    closeConnections();
    try (ApiClient client = new ApiClient(List.of(link.gateway()), tls)) {
      BankId bankId =
          earlier == null
              ? client.execute(PublicCalls.getKeys()).bankId()
              : earlier.getBankKeys().getBankId();
      if (earlier != null
          && earlier.findAddedDevice().isPresent()
          && tryEnrolCurrentKey(client, bankId, link)) {
        return;
      }
      byte[] codeDigest = Sha256.computeDigest(link.code().getBytes(UTF_8));
      settings.setProperty(STAGED_KEY, "offpay-" + ByteText.encodeHex(codeDigest));
      settings.setProperty(STAGED_GATEWAY, link.gateway().toString());
      saveSettings();
      OnlineWallet.enrol(createDevice(STAGED_KEY, KEY), client, bankId, link.code());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closeConnections();
    store.close();
  }

  /**
   * An added device's sales are on its statement by the id of its key. The bank accepts that key
   * again only after a restore that has lost the enrolment.
   */
  private boolean tryEnrolCurrentKey(ApiClient client, BankId bankId, EnrolmentLink link)
      throws IOException {
    try {
      OnlineWallet.enrol(createDevice(KEY, FORMER_KEY), client, bankId, link.code());
    } catch (ApiException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return false;
    }
    settings.setProperty(GATEWAY, link.gateway().toString());
    saveSettings();
    return true;
  }

  /** The store decides which key is current: it holds the bank's certificate of that key. */
  private void activateStagedKey() throws IOException {
    String stagedAlias = settings.getProperty(STAGED_KEY);
    if (stagedAlias == null || !isCertified(createDevice(STAGED_KEY, KEY))) {
      return;
    }
    Object replacedAlias = settings.setProperty(KEY, stagedAlias);
    if (replacedAlias != null && !replacedAlias.equals(stagedAlias)) {
      settings.put(FORMER_KEY, replacedAlias);
    }
    settings.put(GATEWAY, settings.remove(STAGED_GATEWAY));
    settings.remove(STAGED_KEY);
    saveSettings();
  }

  private static boolean isCertified(Device device) {
    try {
      Wallet.open(device);
      return true;
    } catch (WalletException e) {
      if (e.getCode() != WalletException.Code.NOT_ENROLLED
          && e.getCode() != WalletException.Code.WRONG_KEY) {
        throw e;
      }
      return false;
    }
  }

  private Device createDevice(String keySetting, String formerKeySetting) throws IOException {
    String formerAlias = settings.getProperty(formerKeySetting);
    return Device.of(store, keys.openKey(settings.getProperty(keySetting)))
        .withSigningCounter(new FileSigningCounter(directory.resolve("signing-counter")))
        .withFormerKey(formerAlias == null ? null : keys.openKey(formerAlias));
  }

  private void saveSettings() throws IOException {
    Path temporaryFile = directory.resolve(SETTINGS_FILE_NAME + ".tmp");
    try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
      settings.store(output, null);
      output.getFD().sync();
    }
    Files.move(
        temporaryFile, directory.resolve(SETTINGS_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel entries = FileChannel.open(directory)) {
      entries.force(true);
    }
  }

  private void closeConnections() throws IOException {
    if (gateways != null) {
      gateways.close();
      gateways = null;
    }
    if (relayStore != null) {
      relayStore.close();
      relayStore = null;
    }
  }
}
