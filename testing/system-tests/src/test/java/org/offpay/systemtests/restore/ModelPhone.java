package org.offpay.systemtests.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.SecureRandom;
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
import org.offpay.wallet.store.MemorySigningCounter;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.SigningCounter;

/** A real wallet in memory, for a wallet's primary key or for one of its devices. */
final class ModelPhone {
  private final ModelBank bank;
  private final WalletId walletId;
  private final @Nullable String deviceName;
  private final MemoryWalletStore store = new MemoryWalletStore();
  private final SigningCounter counter = new MemorySigningCounter();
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
            .withSigningCounter(counter);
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
}
