package org.offpay.localcluster.sample;

import java.io.IOException;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Sample wallets whose key a phone sets. */
public final class SampleEnrolments {
  private SampleEnrolments() {}

  /**
   * Registers a wallet, and returns its enrolment code.
   *
   * @param name also the external reference
   * @param depositAmount may be 0
   */
  public static String registerWallet(ApiClient bankApi, String name, long depositAmount)
      throws IOException {
    WalletId wallet =
        bankApi.execute(BankCalls.registerWallet(new Registration(name, name, null))).wallet();
    if (depositAmount > 0) {
      bankApi.execute(
          BankCalls.depositFunds(TransactionRequest.of(wallet, depositAmount, "first-deposit")));
    }
    return bankApi.execute(BankCalls.createEnrolmentCode(wallet, null)).code();
  }
}
