package org.offpay.simulator;

import java.io.IOException;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.simulator.phone.Phone;
import org.offpay.wallet.OnlineWallet;

/** The transit operator's one wallet, of which each gate is a device with its own key. */
record TransitAccount(BankClientPool bank) {
  void addGate(WalletId wallet, int phone, SigningKey key) throws IOException {
    bank.getBankApi()
        .execute(
            BankCalls.addDevice(
                wallet, new DeviceRegistration(getDeviceName(phone), true, WalletKey.of(key))));
  }

  /** The gate goes on taking fares, as a stolen one could, and they still reach the account. */
  void revokeGate(Phone gate) throws IOException {
    bank.getBankApi()
        .execute(
            BankCalls.revokeDevice(
                gate.listWallets().get(0).getId(), getDeviceName(gate.getIndex())));
  }

  boolean isLockedOut(Phone gate) throws IOException {
    try {
      new OnlineWallet(gate.listWallets().get(0), bank.getWalletApi(gate.getIndex()))
          .getBalance(Consistency.AVAILABLE);
      return false;
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.UNAUTHENTICATED)) {
        throw e;
      }
      return true;
    }
  }

  private static String getDeviceName(int phone) {
    return "gate-" + phone;
  }
}
