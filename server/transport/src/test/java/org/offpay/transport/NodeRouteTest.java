package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;

/** The node is paused, so the route's only link stays in its TLS handshake. */
class NodeRouteTest {
  private static final int WAITER_COUNT = 1_000;

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private final AtomicInteger delayedTaskCount = new AtomicInteger();
  private EventLoop eventLoop;
  private NodeLink link;
  private NodeRoute route;
  private CompletableFuture<Void> nodeResumption;

  @BeforeEach
  void createRoute() throws IOException {
    Transport node = network.createTransport(Identity.ofNode(0));
    RpcServer server = network.closeAfterTest(node.listen(TestNetwork.FREE_PORT));
    Transport client = network.createTransport(Identity.ofGateway(0));
    eventLoop = client.selectEventLoop();
    link = client.createLink(0, server.getAddress(), eventLoop);
    route = new NodeRoute(0, link, new CountingScheduler(Scheduler.of(eventLoop)), List::of);
    nodeResumption = network.pauseTransport(node);
    awaitResult(CompletableFuture.runAsync(link::probeNode, eventLoop));
  }

  @Test
  void awaitRoute_manyWaitersAndSilentNode_schedulesFewerPollsThanWaiters() {
    List<CompletableFuture<Boolean>> results = addWaiters();

    assertThat(results).allSatisfy(result -> assertThat(awaitResult(result)).isFalse());
    assertThat(delayedTaskCount.get()).isBetween(1, WAITER_COUNT - 1);
  }

  @Test
  void awaitRoute_nodeResumes_laterWaitersFindTheRoute() {
    addWaiters().forEach(TestNetwork::awaitResult);
    nodeResumption.complete(null);
    waitUntil(
        () -> {
          eventLoop.execute(link::probeNode);
          return link.isResponsive();
        });

    assertThat(addWaiters()).allSatisfy(result -> assertThat(awaitResult(result)).isTrue());
  }

  private List<CompletableFuture<Boolean>> addWaiters() {
    return Stream.generate(route::awaitRoute).limit(WAITER_COUNT).toList();
  }

  private final class CountingScheduler implements Scheduler {
    private final Scheduler delegate;

    CountingScheduler(Scheduler delegate) {
      this.delegate = delegate;
    }

    @Override
    public long getNowNanos() {
      return delegate.getNowNanos();
    }

    @Override
    public Instant getWallClockTime() {
      return delegate.getWallClockTime();
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
      if (delayNanos > 0) {
        delayedTaskCount.incrementAndGet();
      }
      delegate.scheduleTask(task, delayNanos);
    }
  }
}
