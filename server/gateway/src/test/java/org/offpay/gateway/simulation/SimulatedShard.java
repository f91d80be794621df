package org.offpay.gateway.simulation;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.packets.ShardFrames;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;

/** One shard: an inbound link that all gateways share, and group commit. */
final class SimulatedShard implements NodeCaller {
  /** The shard's time at the start of virtual time. It differs from the gateways' wall clocks. */
  static final long EPOCH_MILLIS = 1_000_000;

  int linkBytesPerSecond = 1_000_000_000;
  int commitMillis = 5;
  int paymentsPerSecond = 400_000;
  boolean isDown;

  final BitSet decidedIds = new BitSet();
  final Map<Integer, Long> reportedMillisByGatewayId = new HashMap<>();
  long maxLinkDelayMillis;

  private final VirtualScheduler scheduler;
  private List<Runnable> uncommittedCalls = new ArrayList<>();
  private int uncommittedPaymentCount;
  private boolean isCommitting;
  private long linkIdleAtNanos;

  SimulatedShard(VirtualScheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    byte[] bytes = ShardFrames.consumeRequest(request);
    long nowNanos = scheduler.getNowNanos();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    scheduler.scheduleTask(
        () ->
            response.completeExceptionally(
                new RpcException(
                    isDown ? RpcException.Reason.UNREACHABLE : RpcException.Reason.TIMEOUT,
                    "no response")),
        isDown ? 0 : TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    if (!isDown) {
      linkIdleAtNanos =
          Math.max(linkIdleAtNanos, nowNanos) + bytes.length * 1_000_000_000L / linkBytesPerSecond;
      maxLinkDelayMillis =
          Math.max(maxLinkDelayMillis, TimeUnit.NANOSECONDS.toMillis(linkIdleAtNanos - nowNanos));
      scheduler.scheduleTask(
          () -> handleCall(service, bytes, response),
          linkIdleAtNanos - nowNanos + TimeUnit.MILLISECONDS.toNanos(1));
    }
    return response;
  }

  private void handleCall(Service service, byte[] request, CompletableFuture<byte[]> response) {
    if (service == Service.SHARD) {
      ReportBacklog report = (ReportBacklog) ShardCodec.decodeRequest(ShardFrames.getBody(request));
      reportedMillisByGatewayId.put(report.gatewayId(), report.oldestReceivedAtMillis());
      response.complete(ShardFrames.encodeReportResult(EPOCH_MILLIS + scheduler.getNowMillis()));
    } else {
      byte[] payments = ShardFrames.getBody(request);
      uncommittedPaymentCount += payments.length / Decision.PAYMENT_LENGTH;
      uncommittedCalls.add(
          () ->
              response.complete(
                  ShardFrames.encodeDecisions(
                      payments, offset -> decidePayment(payments, offset))));
      startCommit();
    }
  }

  private long decidePayment(byte[] payments, int offset) {
    decidedIds.set((int) ByteBuffer.wrap(payments).getLong(offset + PaymentLayout.SERIAL_OFFSET));
    return Decision.pack(Outcome.SETTLED, 1, 1);
  }

  private void startCommit() {
    if (isCommitting || uncommittedCalls.isEmpty()) {
      return;
    }
    List<Runnable> calls = uncommittedCalls;
    scheduler.scheduleTask(
        () -> {
          isCommitting = false;
          calls.forEach(Runnable::run);
          startCommit();
        },
        Math.max(
            TimeUnit.MILLISECONDS.toNanos(commitMillis),
            uncommittedPaymentCount * 1_000_000_000L / paymentsPerSecond));
    isCommitting = true;
    uncommittedCalls = new ArrayList<>();
    uncommittedPaymentCount = 0;
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}
}
