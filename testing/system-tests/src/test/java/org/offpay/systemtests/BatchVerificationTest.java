package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.ticket.TicketNonce;
import org.offpay.systemtests.support.TestCluster;

/** Batch verification in a node with its shipped JVM options. */
class BatchVerificationTest {
  private static final ServerId NODE = ServerId.ofNode(0);
  private static final int PAYMENT_COUNT = 100;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Test
  void upload_forgeriesAndWrongHintUnderValidTickets_getTheVerdictsOfTheLibrary()
      throws IOException {
    restartWithBatchVerification();
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.createWallet(0);
    SamplePayment last = payer.createPayment(PAYMENT_COUNT - 1, payee, 1);
    Payment unsigned = payer.createPayment(PAYMENT_COUNT, payee, 1).body();
    List<byte[]> packets = new ArrayList<>();
    for (ParityHint hint : List.of(ParityHint.EVEN, ParityHint.ODD)) {
      packets.add(0, sealWithTicket(payer, unsigned, payee.key(), hint));
      packets.add(sealWithTicket(payer, last.body(), payer.wallet().key(), hint));
    }
    for (int index = 0; index < PAYMENT_COUNT - 1; index++) {
      packets.add(payer.createPayment(index, payee, 1).packet());
    }

    List<Verdict> verdicts = test.getBank().uploadUntilDecided(0, packets);

    assertThat(verdicts.subList(0, 2)).map(Verdict::outcome).containsOnly(Outcome.FORGED);
    assertThat(verdicts.subList(2, 4)).containsOnly(test.settlePayment(payer.resealPayment(last)));
    assertThat(verdicts.subList(4, verdicts.size())).allMatch(Verdict::isReceipt);
    test.assertTransferred(payer, payee, PAYMENT_COUNT);
    assertThat(test.fetchMetrics(NODE))
        .containsPattern("offpay_node_signatures_total\\{verifier=\"batch\"} [1-9]")
        .contains("offpay_node_batch_verifier_state{state=\"active\"} 1.0");
  }

  private void restartWithBatchVerification() throws IOException {
    LocalCluster cluster = test.getCluster();
    Path logFile = cluster.getServers().getProcess(NODE).getLogFile();
    cluster.killServer(NODE);
    Files.writeString(logFile, "");
    cluster.getServers().startServer(NODE, List.of("-Doffpay.warmUp.maxSeconds=1"));
    cluster.waitUntilCaughtUp(NODE);
    waitUntilAsserted(() -> assertThat(logFile).content().contains("Signatures are verified"));
    assumeFalse(Files.readString(logFile).contains("no 256-bit vectors"), "no AVX2");
  }

  private static byte[] sealWithTicket(
      SamplePayer payer, Payment body, SigningKey key, ParityHint hint) {
    return payer
        .tickets()
        .getTicket(payer.allowance(), body.serial())
        .sealPayment(
            AesGcm.createCipher(),
            body.sign(payer.bankId(), key).encode(),
            hint,
            payer.allowance().uploadDeadlineMillis(),
            TicketNonce.generate(new Random(hint.getCode())));
  }
}
