package org.offpay.systemtests.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.RelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/** A real wallet in memory, for a wallet's primary key or for one of its devices. */
final class ModelPhone {
  private final ModelBank bank;
  private final WalletId walletId;
  private final @Nullable String deviceName;
  private final CopyableStore store = new CopyableStore();
  private Device device;
  private String code;
  private Wallet wallet;
  private boolean isRevoked;

  ModelPhone(ModelBank bank, WalletId walletId, @Nullable String deviceName) throws IOException {
    this.bank = bank;
    this.walletId = walletId;
    this.deviceName = deviceName;
    enrolNewKey();
  }

  Wallet getWallet() {
    return wallet;
  }

  OnlineWallet connectWallet() {
    return new OnlineWallet(wallet, bank.getPublicApi());
  }

  boolean isRevoked() {
    return isRevoked;
  }

  void revokeDevice() throws IOException {
    bank.executeRepeatable(BankCalls.revokeDevice(walletId, deviceName));
    isRevoked = true;
  }

  /** Returns a copy that will use the same serials. */
  Wallet cloneWallet() {
    return Wallet.open(Device.of(store.copyStore(), device.key()));
  }

  void enrolNewKey() throws IOException {
    device =
        Device.of(
                store,
                PortableCryptoProvider.INSTANCE.importP256Key(
                    SecretBytes.generate(new SecureRandom())))
            .withSigningCounter(store);
    code = bank.executeOnce(BankCalls.createEnrolmentCode(walletId, null, deviceName)).code();
    enrolKey();
  }

  void synchronizeWallet() throws IOException {
    new OffpayPhone(wallet, RelayStore.VOLATILE, RelayOptions.createDefault(), bank.getPublicApi())
        .synchronize();
  }

  /**
   * Enrols again if the restore lost the enrolment. Returns false if the bank has yet to repeat
   * what that needs.
   */
  boolean tryRecover() throws IOException {
    try {
      synchronizeWallet();
      return true;
    } catch (ApiException e) {
      assertThat(e.getProblem().code()).as(e.getMessage()).isEqualTo("unauthenticated");
    }
    try {
      if (!isRevoked) {
        enrolKey();
        synchronizeWallet();
      }
      return true;
    } catch (ApiException e) {
      assertThat(e.getProblem().code())
          .as(e.getMessage())
          .isIn("unknown_wallet", "not_found", "invalid_enrolment_code");
      return false;
    }
  }

  private void enrolKey() throws IOException {
    ApiClient gateways = bank.getPublicApi();
    wallet =
        OnlineWallet.enrol(
            device, gateways, gateways.execute(PublicCalls.getKeys()).bankId(), code);
  }

  private static final class CopyableStore
      implements WalletStore, StoreTransaction, SigningCounter {
    private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private OptionalLong signedCount = OptionalLong.empty();

    CopyableStore copyStore() {
      CopyableStore copy = new CopyableStore();
      copy.rows.putAll(rows);
      return copy;
    }

    @Override
    public synchronized <T> T runTransaction(Function<StoreTransaction, T> work) {
      NavigableMap<byte[], byte[]> previous = new TreeMap<>(rows);
      try {
        return work.apply(this);
      } catch (RuntimeException e) {
        rows = previous;
        throw e;
      }
    }

    @Override
    public byte[] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      rows.remove(key);
    }

    @Override
    public List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit) {
      return rows.subMap(fromKey, toKey).values().stream().limit(limit).toList();
    }

    @Override
    public OptionalLong readCount() {
      return signedCount;
    }

    @Override
    public void writeCount(long count) {
      signedCount = OptionalLong.of(count);
    }
  }
}
