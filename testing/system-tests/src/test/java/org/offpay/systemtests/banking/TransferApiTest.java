package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.history.EventType;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.Threads;

/** The bank's transfers and chargebacks between wallets on different shards. */
class TransferApiTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @AfterAll
  static void auditLedger() throws IOException {
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void transfer_concurrentAttemptsByIdAndReference_isAppliedOnceAndOnBothStatements()
      throws Exception {
    SampleWallet merchant = cluster.createFundedWallet(0, 500);
    SampleWallet fees = cluster.test.createWallet(1);
    List<TransferRequest> forms =
        List.of(
            TransferRequest.of(merchant.id(), fees.id(), 120, "fee-5")
                .withNarrative("=Gebühr, Mai"),
            new TransferRequest(
                null, merchant.name(), null, fees.name(), 120, "fee-5", "=Gebühr, Mai"));

    List<Transaction> answers =
        Threads.callConcurrently(
            8,
            index ->
                cluster.callBank(
                    BankCalls.transferFunds(forms.get(index % 2)).withReason("tariff 3")));

    assertThat(answers).filteredOn(answer -> !answer.repeated()).hasSizeLessThanOrEqualTo(1);
    assertThat(List.of(cluster.readBalance(merchant), cluster.readBalance(fees)))
        .containsExactly(380L, 120L);
    assertThat(cluster.callBank(BankCalls.findTransaction(merchant.id(), "fee-5")).type())
        .isEqualTo(Transaction.TransactionType.TRANSFER);
    assertThat(cluster.callBank(BankCalls.getStatement(fees.id(), null, null, 10)).entries())
        .extracting(
            "type", "balanceChange", "counterparty", "reference", "narrative", "actor", "reason")
        .containsExactly(
            tuple(
                EventType.TRANSFER,
                120L,
                merchant.id(),
                "fee-5",
                "=Gebühr, Mai",
                "operator",
                "tariff 3"));
    assertThat(cluster.callWallet(merchant, calls -> calls.getStatement(null, 10)).entries())
        .extracting("type", "balanceChange", "counterparty", "narrative", "actor", "reason")
        .endsWith(tuple(EventType.WITHDRAWAL, -120L, fees.id(), "=Gebühr, Mai", null, null));
    assertThat(cluster.runOffpay("bank statement --reconcile", fees.name()).requireSuccess())
        .contains("\"'=Gebühr, Mai\"");
  }

  @Test
  void transfer_ofACreditInTransit_succeeds() throws IOException {
    SampleWallet merchant = cluster.test.createWallet(1);
    SampleWallet fees = cluster.test.createWallet(2);
    cluster.settlePayment(cluster.test.createPayer(0), 0, merchant, 250);

    assertThat(
            cluster
                .runOffpay(
                    "bank transfer",
                    merchant.name(),
                    fees.name(),
                    "2.50",
                    "--reference=fee",
                    "--narrative=Fee")
                .requireSuccess())
        .contains("transfer of 2.50 EUR applied");
    assertThat(cluster.readBalance(fees)).isEqualTo(250);
  }

  @Test
  void transfer_refusedForItsRecipientOrFunds_staysRefused() throws IOException {
    SampleWallet merchant = cluster.createFundedWallet(0, 100);
    ApiCall<?> early =
        BankCalls.transferFunds(
            new TransferRequest(merchant.id(), null, null, "late-recipient", 5, "early", null));
    assertRefused(ErrorCode.NOT_FOUND, () -> cluster.callBank(early));
    SampleWallet recipient = cluster.createNamedWallet("late-recipient");
    ApiCall<?> uncovered =
        BankCalls.transferFunds(
            TransferRequest.of(merchant.id(), recipient.id(), 101, "uncovered"));
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, () -> cluster.callBank(uncovered));
    cluster.callBank(BankCalls.depositFunds(TransactionRequest.of(merchant.id(), 100, "more")));

    assertRefused(ErrorCode.NOT_FOUND, () -> cluster.callBank(early));
    assertRefused(ErrorCode.INSUFFICIENT_FUNDS, () -> cluster.callBank(uncovered));
    for (WalletId unknown : List.of(WalletId.of(1, 5), WalletId.of(900, 5))) {
      assertRefused(
          ErrorCode.UNKNOWN_WALLET,
          () ->
              cluster.callBank(
                  BankCalls.transferFunds(
                      TransferRequest.of(merchant.id(), unknown, 5, "to-" + unknown))));
      assertRefused(
          ErrorCode.UNKNOWN_WALLET,
          () ->
              cluster.callBank(
                  BankCalls.transferFunds(TransferRequest.of(unknown, merchant.id(), 5, "from"))));
    }
    assertThat(cluster.readBalance(merchant)).isEqualTo(200);
  }

  @Test
  void chargeback_thenRefund_returnsThePaymentOnce() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet merchant = cluster.createFundedWallet(1, 1_000);
    Payment payment = cluster.settlePayment(payer, 0, merchant, 100);
    String[] arguments = {
      merchant.name(),
      payment.computeId().toString().substring(0, 12),
      "--reference=dispute-1",
      "--reason=not delivered"
    };

    assertThat(cluster.runOffpay("bank chargeback", (Object[]) arguments).requireSuccess())
        .contains("chargeback of 1.00 EUR applied");

    assertThat(cluster.runOffpay("bank chargeback", (Object[]) arguments).requireSuccess())
        .contains("already applied");
    assertThat(
            cluster
                .runOffpay(
                    "bank chargeback",
                    payer.wallet().name(),
                    payment.serial(),
                    "0.01",
                    "--reference=dispute-2")
                .requireFailure())
        .contains("0.01 EUR exceeds");
    assertRefused(
        ErrorCode.LIMIT_EXCEEDED,
        () -> cluster.refundPayment(merchant, SharedCluster.createRefund(payment, 1)));
    assertThat(List.of(cluster.readBalance(merchant), cluster.readBalance(payer.wallet())))
        .containsExactly(1_000L, 100L);
    assertThat(cluster.callWallet(merchant, calls -> calls.getStatement(null, 10)).entries())
        .extracting("type", "chargebackReference", "serial", "deviceId", "reason")
        .endsWith(tuple(EventType.REFUND, "dispute-1", null, null, null));
  }

  @Test
  void chargeback_rejectedPaymentOrAnotherPayee_isRefused() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet merchant = cluster.createFundedWallet(1, 1_000);
    Payment settled = cluster.settlePayment(payer, 0, cluster.test.createWallet(2), 100);
    Payment rejected =
        cluster.uploadPayment(payer, 0, merchant, 7, Outcome.SERIAL_CONFLICT).payment();

    for (ChargebackRequest request :
        List.of(
            ChargebackRequest.of(rejected, 7, "rejected"),
            new ChargebackRequest(
                merchant.id(),
                settled.payer(),
                settled.serial(),
                settled.computeId(),
                7,
                "other payee",
                null))) {
      assertRefused(
          ErrorCode.PAYMENT_NOT_ELIGIBLE, () -> cluster.callBank(BankCalls.chargeBack(request)));
    }
    assertThat(
            cluster
                .runOffpay(
                    "bank chargeback", merchant.name(), rejected.computeId(), "--reference=cli")
                .requireFailure())
        .contains("no record");
    assertThat(cluster.readBalance(merchant)).isEqualTo(1_000);
  }
}
