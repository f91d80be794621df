package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.wallet.WalletSummary.Totals;
import org.offpay.wallet.store.SqliteWalletStore;

/** Opens a store written in format version 1, without the optional latest request amount. */
class StoredFormatTest {
  private SqliteWalletStore store;

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    store =
        new SqliteWalletStore(
            Files.copy(Path.of("src/test/resources/wallet-v1.db"), directory.resolve("wallet.db")));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void open_version1_readsPaymentsAndAllowances() {
    Wallet wallet = TestPhone.openWallet("Payer", store);
    WalletSummary summary = wallet.getSummary();

    assertThat(wallet.getCurrency()).isEqualTo(TestBank.CURRENCY);
    assertThat(summary.computeSpendableAmount()).isEqualTo(9_700);
    assertThat(summary.payerLimit()).isEqualTo(4_000);
    assertThat(List.of(summary.sent(), summary.received()))
        .containsExactly(new Totals(300, 0, 0), new Totals(200, 100, 0));
    assertThat(wallet.listPayments(3, 3))
        .extracting(PaymentRecord::state)
        .containsExactly(PaymentState.UNCONFIRMED, PaymentState.ACCEPTED, PaymentState.SETTLED);
    assertThat(wallet.listPendingPayments()).hasSize(2);
  }

  @Test
  void open_version2WithAnExpiredPayment_removesItFromThePayersSum() throws IOException {
    try (TestBank bank = new TestBank()) {
      TestPhone payer = new TestPhone(bank, "Payer");
      TestPhone seller = new TestPhone(bank, "Seller");
      payer.loadAmount(1_000);
      payer.payAmount(seller, 300);
      bank.advanceTime(9 * TestBank.DAY_MILLIS);
      seller.online.synchronize();
      payer.loadAmount(1_000);
      payer.payAmount(seller, 50);
      seller.device.updateStore(
          rows -> {
            Schema.FORMAT_VERSION.put(rows, 2L);
            Schema.UNSETTLED_BY_PAYER.put(rows, payer.wallet.getId(), 350L);
          });

      Wallet.open(seller.device)
          .getDevice()
          .updateStore(
              rows ->
                  assertThat(new PaymentHistory(rows).getUnsettledAmount(payer.wallet.getId()))
                      .isEqualTo(50));
    }
  }

  @Test
  void open_version1_readsUnfinishedOperations() {
    Wallet wallet = TestPhone.openWallet("Payer", store);
    Payment sent = wallet.listPayments(3, 1).get(0).getPayment();
    Payment received = wallet.listPayments(2, 1).get(0).getPayment();
    RequestId orderRequestId = wallet.requestPayment(400, "order").terms().requestId();

    TestPhone.assertRefused(
        WalletException.Code.REQUEST_CONFLICT, () -> wallet.requestPayment(1, "order"));
    wallet
        .getDevice()
        .updateStore(
            rows -> {
              assertThat(Schema.ISSUED_REQUESTS.scanAll(rows))
                  .hasSize(3)
                  .contains(Schema.ISSUED_REQUESTS.get(rows, orderRequestId));
              assertThat(
                      Schema.UNACKNOWLEDGED_REPLIES
                          .get(rows, sent.requestId())
                          .reply()
                          .getRequestId())
                  .isEqualTo(sent.requestId());
              assertThat(Schema.RECEIVED_USAGE.get(rows, received.allowanceId()))
                  .isEqualTo(new ReceivedUsage(300, BigInteger.valueOf(0b11), false));
              assertThat(Schema.UNSETTLED_BY_PAYER.get(rows, received.payer())).isEqualTo(200);
              assertThat(Schema.UNANSWERED_WRITE.get(rows))
                  .isEqualTo(
                      new BankWrite(2, new BankWrite.IssueAllowance(AllowanceRequest.of(500))));
            });
  }
}
