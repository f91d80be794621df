package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.TIMEOUT;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

class OverloadTest {
  private static final ServerId GATEWAY = ServerId.ofGateway(0);
  private static final int CLIENT_COUNT = 64;
  private static final int PAYMENTS_PER_CLIENT = 3;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));

  private final AtomicInteger refusedRequestCount = new AtomicInteger();

  @Test
  void upload_farAboveCapacity_isRefusedExplicitlyAndSettlesOnceOnRetry() throws Exception {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    cluster.killServer(GATEWAY);
    cluster.getServers().startServer(GATEWAY, List.of("-XX:ActiveProcessorCount=1", "-Xmx384m"));
    cluster.waitUntilCaughtUp(GATEWAY);

    List<List<Verdict>> verdicts =
        Threads.callConcurrently(
            CLIENT_COUNT,
            clientIndex -> {
              List<byte[]> packets =
                  IntStream.range(
                          clientIndex * PAYMENTS_PER_CLIENT,
                          (clientIndex + 1) * PAYMENTS_PER_CLIENT)
                      .mapToObj(serialIndex -> payer.createPayment(serialIndex, payee, 1).packet())
                      .toList();
              floodUntilRefused(packets);
              return test.getBank().uploadUntilDecided(0, packets);
            });

    assertThat(refusedRequestCount).hasValueGreaterThanOrEqualTo(CLIENT_COUNT);
    assertThat(verdicts.stream().flatMap(List::stream)).allMatch(Verdict::isReceipt);
    test.assertTransferred(payer, payee, CLIENT_COUNT * PAYMENTS_PER_CLIENT);
    test.assertLedgerConsistent();
  }

  /** Fills each request with distinct damaged packets, which each cost a key agreement. */
  private void floodUntilRefused(List<byte[]> validPackets) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (refusedRequestCount.get() < CLIENT_COUNT && System.nanoTime() - deadlineNanos < 0) {
      List<byte[]> request = new ArrayList<>(validPackets);
      while (request.size() < UploadCodec.MAX_PACKET_COUNT) {
        byte[] damaged = validPackets.get(0).clone();
        ByteBuffer.wrap(damaged)
            .putLong(damaged.length - Long.BYTES, ThreadLocalRandom.current().nextLong());
        request.add(damaged);
      }
      if (test.getBank().uploadPackets(0, request).contains(Undecided.RETRY)) {
        refusedRequestCount.incrementAndGet();
      }
    }
  }
}
