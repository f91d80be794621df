package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.TestCluster;

class KeyRotationTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));

  @Test
  void rotateAndRevoke_underLoadWithOneGatewayDown_keepsOldPacketsAndReceiptsValid()
      throws Exception {
    SamplePayer oldPayer = test.createPayer(1);
    SampleWallet oldPayee = test.createWallet(2);
    SamplePayment settled = oldPayer.createPayment(0, oldPayee, 1);
    SamplePayment carried = oldPayer.createPayment(1, oldPayee, 2);
    Verdict receipt = test.settlePayment(settled);
    ServerId staleGateway = ServerId.ofGateway(1);
    test.getCluster().killServer(staleGateway);

    assertThat(test.tryCommand("keys", "revoke", "signing", "1").requireFailure())
        .contains("signing key 1 is active");
    rotateUnderLoad();
    assertThat(test.settlePayment(oldPayer.resealPayment(settled))).isEqualTo(receipt);

    test.getCluster().startServer(staleGateway);
    test.getCluster().waitUntilCaughtUp(staleGateway);
    assertNewKeysInUse();

    test.runCommand("keys", "revoke", "sealing", "1");
    test.runCommand("keys", "revoke", "signing", "1");
    assertThat(test.runCommand("keys", "list"))
        .containsPattern("signing +1 +revoked")
        .containsPattern("address +1 +retained");
    Verdict reissued = test.settlePayment(settled);
    assertThat(reissued.signingKeyId()).isEqualTo(2);
    assertThat(reissued.decidedAtMillis()).isEqualTo(receipt.decidedAtMillis());
    assertThat(test.getBank().uploadUntilDecided(1, List.of(settled.packet())))
        .containsExactly(reissued);
    test.settlePayment(carried);
    test.assertTransferred(oldPayer, oldPayee, 3);
    test.assertLedgerConsistent();
  }

  @Test
  void rotate_signingKey_nodesSignWithTheNewKey() throws Exception {
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    ServerId leader = test.waitForReplicas(1).get(0);
    test.runCommand("keys", "rotate", "signing");
    waitUntilAsserted(
        () -> assertThat(test.sumMetric(leader, "offpay_node_key_ring_version")).isEqualTo(2));
    SamplePayment payment = payer.createPayment(0, payee, 1);

    Verdict receipt = test.settlePayment(payment);

    assertThat(receipt.signingKeyId()).isEqualTo(2);
    for (int gatewayId = 0; gatewayId < 2; gatewayId++) {
      assertThat(
              test.getBank()
                  .uploadUntilDecided(
                      gatewayId, List.of(payment.packet(), payer.resealPayment(payment).packet())))
          .containsOnly(receipt);
      assertThat(
              test.sumMetric(ServerId.ofGateway(gatewayId), "offpay_gateway_verdicts_signed_total"))
          .isZero();
    }
  }

  private void rotateUnderLoad() throws Exception {
    SampleWallet payee = test.createWallet(0);
    var rotation =
        new FutureTask<>(
            () -> test.runCommand("keys", "rotate", "signing", "sealing", "address", "enrolment"));
    new Thread(rotation).start();
    Map<SamplePayment, Verdict> receipts = new HashMap<>();
    while (!rotation.isDone()) {
      SamplePayer payer = test.createPayer(2);
      List<SamplePayment> payments =
          IntStream.range(0, 100)
              .mapToObj(serial -> payer.createPayment(serial, payee, 1))
              .toList();
      List<Verdict> verdicts =
          test.getBank()
              .uploadUntilDecided(0, payments.stream().map(SamplePayment::packet).toList());
      receipts.put(payer.resealPayment(payments.get(0)), verdicts.get(0));
    }
    assertThat(rotation.get()).containsPattern("sealing +2 +active");
    assertThat(test.getBank().readBalance(payee).balance())
        .isPositive()
        .isEqualTo(100L * receipts.size());
    for (Map.Entry<SamplePayment, Verdict> receipt : receipts.entrySet()) {
      assertThat(test.settlePayment(receipt.getKey())).isEqualTo(receipt.getValue());
    }
  }

  private void assertNewKeysInUse() throws IOException {
    try (SampleBank bank = new SampleBank(test.getCluster().getDirectory())) {
      SamplePayer payer =
          bank.createPayer(bank.createWallet("new payer"), 10, AllowanceRequest.of(10));
      SamplePayment payment = payer.createPayment(0, bank.createWallet("new payee"), 10);
      Verdict receipt = bank.uploadUntilDecided(1, List.of(payment.packet())).get(0);
      SamplePayment hpkeCopy = payer.resealPayment(payment);
      assertThat(PacketHeader.tryParse(payment.packet()).sealingKeyId())
          .isEqualTo(PacketHeader.TICKET_FLAG | 2);
      assertThat(PacketHeader.tryParse(hpkeCopy.packet()).sealingKeyId()).isEqualTo(2);
      assertThat(bank.uploadUntilDecided(1, List.of(hpkeCopy.packet()))).containsExactly(receipt);
      assertThat(payment.body().payee().keyVersion()).isEqualTo(2);
      assertThat(receipt.signingKeyId()).isEqualTo(2);
      assertThat(test.settlePayment(payment)).isEqualTo(receipt);
    }
  }
}
