package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.wallet.TestPhone.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.WalletSummary.Totals;
import org.offpay.wallet.store.SqliteWalletStore;

/** One test for each failure that merchants report about other offline payment systems. */
class MerchantScenarioTest extends TwoPhoneFixture {
  @Test
  void payRequest_eightOrdersInNineteenAttempts_chargesEightTimes() throws IOException {
    List<AcceptanceStatus> statuses = new ArrayList<>();
    for (int attempt = 0; attempt < 19; attempt++) {
      String order = "order-" + attempt % 8;
      Wallet restarted = Wallet.open(payee.device);
      if (attempt >= 8) {
        TestPhone.assertRefused(
            WalletException.Code.ALREADY_PAID, () -> restarted.requestPayment(100, order));
      }
      PaymentRequest request =
          restarted.findOrderRequest(order).orElseGet(() -> restarted.requestPayment(100, order));
      statuses.add(
          payee.wallet.acceptPayment(Wallet.open(payer.device).payRequest(request)).getStatus());
      payer.online.uploadPayments();
    }
    payee.online.uploadPayments();

    assertThat(statuses.subList(0, 8)).containsOnly(AcceptanceStatus.ACCEPTED);
    assertThat(statuses.subList(8, 19)).containsOnly(AcceptanceStatus.ALREADY_ACCEPTED);
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(800);
    assertThat(payee.wallet.getSummary().received()).isEqualTo(new Totals(0, 800, 0));
  }

  @Test
  void acceptPayment_restartAndFailedUploadPastDropDay_keepsPacket(@TempDir Path directory) {
    Path file = directory.resolve("wallet.db");
    try (SqliteWalletStore store = new SqliteWalletStore(file)) {
      payer.payAmount(new TestPhone(bank, "Stall", store), 100);
    }
    bank.timeMillis = allowance.uploadDeadlineMillis() + 2 * TestBank.DAY_MILLIS;
    bank.setDropsAnswers(true);

    try (SqliteWalletStore store = new SqliteWalletStore(file)) {
      TestPhone restarted = new TestPhone(bank, "Stall", store);
      assertThatThrownBy(restarted.online::synchronize).isInstanceOf(IOException.class);
      assertThat(restarted.wallet.listPendingPayments())
          .singleElement()
          .extracting(PaymentRecord::packet)
          .isEqualTo(payer.getLatestPayment().packet());
    }
  }

  @Test
  void enrol_newKeyOrAnotherWallet_keepsPendingPayments() throws IOException {
    payer.payAmount(payee, 100);
    Device device = Device.of(payee.device.store(), TestPhone.deriveKey("new key"));

    assertRefused(Code.WRONG_KEY, () -> Wallet.open(device));
    assertRefused(
        Code.ALREADY_ENROLLED, () -> OnlineWallet.enrol(device, bank.client, bank.bankId, "Other"));
    assertThat(OnlineWallet.enrol(device, bank.client, bank.bankId, "Payee").listPendingPayments())
        .hasSize(1);
  }

  @Test
  void enrol_storeOfAnotherWallet_doesNotUseTheCode() {
    byte[] grant =
        new ByteWriter()
            .writeUint8(1)
            .writeInt64(payer.wallet.getId().value())
            .writeBytes(new byte[28])
            .toBytes();
    bank.takeHttpCalls();

    assertRefused(
        Code.ALREADY_ENROLLED,
        () ->
            OnlineWallet.enrol(
                payee.device, bank.client, bank.bankId, ByteText.encodeBase64Url(grant)));

    assertThat(bank.takeHttpCalls()).doesNotContain("POST enrolments");
  }

  @Test
  void uploadPayments_forcedByMerchant_settlesWhatWasListedAsPending() throws IOException {
    payer.payAmount(payee, 100);
    payer.payAmount(payee, 250);
    assertThat(payee.wallet.getSummary().received()).isEqualTo(new Totals(350, 0, 0));
    assertThat(payee.wallet.listPendingPayments())
        .hasSize(2)
        .allMatch(record -> record.uploadDeadlineMillis() == allowance.uploadDeadlineMillis());

    assertThat(payee.online.uploadPayments())
        .extracting(PaymentRecord::state)
        .containsExactly(PaymentState.SETTLED, PaymentState.SETTLED);
    assertThat(payee.wallet.listPendingPayments()).isEmpty();
  }

  @Test
  void open_bankUnreachable_paysAndAccepts() {
    bank.close();
    Wallet restartedPayee = Wallet.open(payee.device);

    PaymentReply reply = Wallet.open(payer.device).payRequest(restartedPayee.requestPayment(100));

    assertThat(restartedPayee.acceptPayment(reply).getStatus())
        .isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void getSummary_leftoverEscrow_showsAmountUntilItReturns() throws IOException {
    payer.payAmount(payee, 1_500);
    bank.timeMillis = allowance.expiresAtMillis() + 1;

    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isZero();
    assertThat(payer.wallet.getSummary().allowances())
        .singleElement()
        .returns(8_500L, AllowanceRecord::getRemainingAmount)
        .returns(199, AllowanceRecord::getRemainingSerialCount)
        .returns(allowance, AllowanceRecord::getTerms);

    bank.timeMillis = allowance.uploadDeadlineMillis() + 1;
    payer.online.synchronize();
    assertThat(payer.wallet.getSummary().allowances()).isEmpty();
  }
}
