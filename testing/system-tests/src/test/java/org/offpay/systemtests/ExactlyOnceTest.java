package org.offpay.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

class ExactlyOnceTest {
  private static final int COPY_COUNT = 40;
  private static final int GATEWAY_COUNT = 3;
  private static final long AMOUNT = 1_250;

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(3, GATEWAY_COUNT));

  @Test
  void upload_fortyConcurrentCopiesThenAllProcessesKilled_settlesOnceWithOneReceipt()
      throws Exception {
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    SamplePayment payment = payer.createPayment(0, payee, AMOUNT);

    List<String> receipts = uploadCopiesAtOnce(payment);

    String expectedReceipt = HexFormat.of().formatHex(test.settlePayment(payment).encode());
    assertThat(receipts).hasSize(COPY_COUNT).containsOnly(expectedReceipt);
    test.assertTransferred(payer, payee, AMOUNT);

    LocalCluster cluster = test.getCluster();
    for (ServerId server : cluster.getDirectory().listServers()) {
      cluster.killServer(server);
    }
    cluster.getServers().startAll();

    assertThat(uploadCopiesAtOnce(payment)).hasSize(COPY_COUNT).containsOnly(expectedReceipt);
    test.assertTransferred(payer, payee, AMOUNT);
    test.assertLedgerConsistent();
  }

  /** Returns each copy's verdict in hexadecimal. */
  private List<String> uploadCopiesAtOnce(SamplePayment payment) throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(COPY_COUNT);
    return Threads.callConcurrently(
        COPY_COUNT,
        copyIndex -> {
          int gatewayId = copyIndex % GATEWAY_COUNT;
          // A first request opens the connection, so that TLS handshakes do not spread the copies.
          test.getBank().uploadPackets(gatewayId, List.of(new byte[1]));
          barrier.await();
          Verdict verdict =
              test.getBank().uploadUntilDecided(gatewayId, List.of(payment.packet())).get(0);
          return HexFormat.of().formatHex(verdict.encode());
        });
  }
}
