package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Registration;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.systemtests.support.TestCluster;

/** The bounds on escrow, keys, names and numbers. */
class WalletLimitsTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void unload_atTheEscrowCap_returnsEscrowAtOnceAndPermitsAnotherLoad() throws IOException {
    SampleWallet fund = cluster.createFundedWallet(0, 1_000);
    cluster
        .runOffpay(
            "bank policy --max-escrow=10 --max-payment=1 --allowance-cap=9 --payee-cap=9 --guarantee-wallet",
            fund.name())
        .requireSuccess();
    try {
      cluster.waitForPolicy();
      SampleWallet wallet = cluster.test.createWallet(1);
      SamplePayer payer =
          cluster.test.getBank().createPayer(wallet, 2_000, AllowanceRequest.of(600));
      assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> issueAllowance(wallet, 401, 2));
      issueAllowance(wallet, 400, 3);
      assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> issueAllowance(wallet, 600, 4));

      cluster.settlePayment(payer, 0, fund, 100);
      cluster.settlePayment(payer, 1, wallet, 500);
      assertThat(cluster.test.getBank().readBalance(wallet))
          .extracting(Balance::balance, Balance::escrow, Balance::mayUnload)
          .containsExactly(1_500L, 400L, true);
      assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> issueAllowance(wallet, 600, 4));
      issueAllowance(wallet, 600, 5);

      SignedPayment secondUnload = cluster.uploadPayment(payer, 2, wallet, 50, Outcome.OVERSPEND);
      SignedPayment stranded =
          cluster.uploadPayment(payer, 3, cluster.test.createWallet(2), 50, Outcome.OVERSPEND);
      assertRefused(
          ErrorCode.PAYMENT_NOT_ELIGIBLE,
          () -> cluster.callBank(BankCalls.compensatePayee(secondUnload)));
      assertThat(cluster.callBank(BankCalls.compensatePayee(stranded)).amount()).isEqualTo(50);
      cluster.runOffpay("audit --full").requireSuccess();
    } finally {
      cluster.runOffpay("bank policy --max-escrow=none --max-payment=1000").requireSuccess();
      cluster.waitForPolicy();
    }
  }

  @Test
  void listFraudProofs_nineOverspendsOfOneAllowance_repeatsItsPaymentsEightTimes()
      throws IOException {
    SamplePayer payer = cluster.test.createPayer(1);
    SampleWallet payee = cluster.test.createWallet(1);
    cluster.settlePayment(payer, 0, payee, TestCluster.ESCROW_AMOUNT);
    for (int serialIndex = 1; serialIndex <= 9; serialIndex++) {
      cluster.uploadPayment(payer, serialIndex, payee, 1, Outcome.OVERSPEND);
    }

    assertThat(cluster.callBank(BankCalls.listFraudProofs(payer.wallet().id(), 0)).proofs())
        .filteredOn(proof -> proof.rejectedPayment().payment().payer().equals(payer.wallet().id()))
        .extracting(proof -> proof.otherPayments().size())
        .containsExactly(1, 1, 1, 1, 1, 1, 1, 1, 0);
  }

  @Test
  void read_overspendWithExtremeNumbers_keepsJsonIntegersExact() throws IOException {
    SamplePayer payer = cluster.test.createPayer(2);
    Payment draft = payer.createPayment(0, cluster.test.createWallet(0), Long.MAX_VALUE).body();
    Payment payment =
        cluster.uploadPayment(payer, draft, Long.MIN_VALUE, draft.requestId(), Outcome.OVERSPEND);

    for (ApiCall<?> read :
        List.of(
            BankCalls.getPayment(payment.payer(), 0),
            BankCalls.getStatement(payment.payer(), null, null, 100),
            BankCalls.readFeed(null, null, 1_000))) {
      assertThat(ApiJson.toTree(cluster.callBank(read)).toString())
          .contains("\"amount\":" + Validation.MAX_AMOUNT)
          .doesNotContainPattern(":-?[0-9]{17}");
    }
    assertThat(cluster.callBank(BankCalls.getPayment(payment.payer(), 0)).signedPayment().payment())
        .isEqualTo(payment);
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> issueAllowance(payer.wallet(), 1, Validation.MAX_AMOUNT + 1));
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void write_keyThatIsNotOnTheCurve_isRefused() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(0, 100);
    WalletKey key = WalletKey.of(SharedCluster.generateKey());
    WalletCalls calls = cluster.createCalls(wallet.id(), wallet.key());
    String code =
        cluster
            .callBank(
                BankCalls.createEnrolmentCode(
                    cluster.removeKey(cluster.test.createWallet(1)), null))
            .code();

    for (ApiCall<?> call :
        List.of(
            BankCalls.registerWallet(new Registration("off-curve", null, key)),
            BankCalls.replaceKey(wallet.id(), new KeyReplacement(0, key)),
            BankCalls.addDevice(wallet.id(), new DeviceRegistration("till", true, key)))) {
      assertThatThrownBy(() -> cluster.callBank(corruptKey(call, key)))
          .hasMessageContaining("point on P-256");
    }
    for (ApiCall<?> call :
        List.of(
            PublicCalls.enrolWallet(code, key),
            calls.issueAllowance(new AllowanceRequest(100, null, null, null, key), 1))) {
      assertThatThrownBy(() -> cluster.publicApi.execute(calls.signCall(corruptKey(call, key), 1)))
          .hasMessageContaining("point on P-256");
    }
    assertThat(cluster.readBalance(wallet)).isEqualTo(100);
  }

  @Test
  void register_directionOverride_isRefusedAndRemovedFromStoredNames() throws IOException {
    String name = "Tea" + Character.toString(0x202E) + " 00.1";
    SigningKey key = SharedCluster.generateKey();
    // The ledger takes any name, as the gateways of earlier releases did.
    WalletId stored =
        cluster
            .test
            .getCluster()
            .getAdmin()
            .getLedger()
            .registerWallet("stored", name, key.getPublicKey())
            .join()
            .wallet();

    assertThat(cluster.runOffpay("bank register new --name", name).requireFailure())
        .contains("U+202E");
    assertThat(
            cluster
                .publicApi
                .execute(cluster.createCalls(stored, key).getPayeeCertificate())
                .certificate()
                .displayName())
        .isEqualTo("Tea 00.1")
        .isEqualTo(cluster.callBank(BankCalls.getWallet(stored, Consistency.STRONG)).displayName());
  }

  private static <R> ApiCall<R> corruptKey(ApiCall<R> call, WalletKey key) {
    byte[] offCurve = key.toBytes();
    offCurve[WalletKey.LENGTH - 1] ^= 1;
    String body =
        new String(call.body(), UTF_8).replace(key.toString(), new WalletKey(offCurve).toString());
    return new ApiCall<>(
        call.method(), call.target(), Map.of(), body.getBytes(UTF_8), call.decoder());
  }

  private static void issueAllowance(SampleWallet wallet, long ceiling, long sequence)
      throws IOException {
    cluster.callWallet(
        wallet, calls -> calls.issueAllowance(AllowanceRequest.of(ceiling), sequence));
  }
}
