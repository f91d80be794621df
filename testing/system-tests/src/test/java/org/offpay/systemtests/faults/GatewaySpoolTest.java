package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.systemtests.support.TestCluster;

class GatewaySpoolTest {
  private static final int PAYMENT_COUNT = 100;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));

  @Test
  void gatewayKilled_withPacketsInItsSpool_settlesThemWithoutAnotherUpload() throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    List<byte[]> packets =
        IntStream.range(0, PAYMENT_COUNT)
            .mapToObj(index -> payer.createPayment(index, payee, 1).packet())
            .toList();
    for (ServerId node : test.waitForReplicas(1)) {
      cluster.killServer(node);
    }
    assertThat(test.getBank().uploadPackets(0, packets)).containsOnly(Undecided.RETRY);

    cluster.killServer(ServerId.ofGateway(0));
    cluster.getServers().startAll();

    waitUntilAsserted(() -> test.assertTransferred(payer, payee, PAYMENT_COUNT));
    assertThat(test.getBank().uploadUntilDecided(0, packets)).allMatch(Verdict::isReceipt);
    test.assertTransferred(payer, payee, PAYMENT_COUNT);
    test.assertLedgerConsistent();
  }

  @Test
  void gatewayLosesItsDisk_afterPending_settlesFromTheCopyOnANode() throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    List<byte[]> packets = List.of(payer.createPayment(0, payee, 7).packet());
    List<ServerId> nodes = test.waitForReplicas(1);
    cluster.killServer(nodes.get(0));
    cluster.killServer(nodes.get(1));
    assertThat(test.getBank().uploadPackets(0, packets)).containsOnly(Undecided.PENDING);

    cluster.killServer(ServerId.ofGateway(0));
    cluster.killServer(nodes.get(2));
    Path dataDirectory = cluster.getDataDirectory(ServerId.ofGateway(0));
    Files.move(dataDirectory, dataDirectory.resolveSibling("lost-gateway-data"));
    cluster.getServers().startAll();

    waitUntilAsserted(() -> test.assertTransferred(payer, payee, 7));
    waitUntilAsserted(
        () ->
            assertThat(cluster.getDataDirectory(nodes.get(2)).resolve("packet-copies"))
                .isEmptyDirectory());
    test.assertLedgerConsistent();
  }
}
