package org.offpay.systemtests.banking;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.history.PaymentDetails;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletKey;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;

/** Files claims under a lost allowance, and audits their payouts. */
class ClaimApiTest {
  @RegisterExtension
  static final SharedCluster cluster = new SharedCluster(Restores::writeRestoredBank);

  private EndpointExamples examples;
  private SamplePayer payer;
  private SampleWallet payee;
  private Payment payment;

  @BeforeEach
  void createExamples() throws IOException {
    examples = EndpointExamples.create(cluster);
    payer = examples.payer();
    payee = examples.payee();
    payment = examples.payment();
  }

  @Test
  void fileClaim_invalidEvidence_isRefused() throws IOException {
    ClaimRequest valid = examples.createClaim(5, 50);
    AllowanceCertificate allowance = requireNonNull(valid.allowance());
    SignedPayment byOtherKey = valid.signedPayment().payment().sign(payer.bankId(), payee.key());
    ClaimRequest larger = examples.createClaim(60, 60);
    SignedAllowance raised =
        new SignedAllowance(
            requireNonNull(larger.allowance()).allowance(), 1, allowance.signature());
    PaymentDetails settled =
        cluster.callBank(BankCalls.getPayment(payment.payer(), payment.serial()));
    Verdict receipt = Verdict.decode(settled.verdict());

    for (ClaimRequest request :
        List.of(
            examples.createClaim(51, 50),
            new ClaimRequest(byOtherKey, null, allowance, null),
            new ClaimRequest(larger.signedPayment(), null, raised, null),
            new ClaimRequest(valid.signedPayment(), receipt, null, null),
            new ClaimRequest(settled.signedPayment(), receipt, null, null))) {
      assertRefused(
          ErrorCode.PAYMENT_NOT_ELIGIBLE,
          () -> cluster.publicApi.execute(PublicCalls.fileClaim(request)));
    }
  }

  @Test
  void audit_claimUnloadAndRefundsByADevice_passes() throws IOException {
    SampleWallet till = SharedCluster.withNewKey(payee);
    cluster.callBank(
        BankCalls.addDevice(
            payee.id(), new DeviceRegistration("Till", true, WalletKey.of(till.key()))));
    ClaimRequest claim = examples.createClaim(5, 50);
    cluster.callBank(
        BankCalls.payClaim(cluster.publicApi.execute(PublicCalls.fileClaim(claim)), true, true));
    cluster.refundPayment(till, SharedCluster.createRefund(claim.signedPayment().payment(), 5));
    cluster.refundPayment(till, SharedCluster.createRefund(payment, 100));
    cluster.settlePayment(payer, 1, payer.wallet(), TestCluster.ESCROW_AMOUNT - 100);

    assertThat(cluster.readBalance(payer.wallet())).isEqualTo(TestCluster.ESCROW_AMOUNT + 5);
    assertThat(cluster.runOffpayJson("audit --full").get("passed").asBoolean()).isTrue();
  }
}
