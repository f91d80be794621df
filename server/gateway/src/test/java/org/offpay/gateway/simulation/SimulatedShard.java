package org.offpay.gateway.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.gateway.packets.ShardFrames;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;

/**
 * One shard: an inbound link that all gateways share, and group commit. Like a real leader, it
 * answers probes and calls of only copies without a commit.
 */
final class SimulatedShard {

  /** In new payments. Only the leader handles a copy, and it writes nothing. */
  private static final double COPY_COST = 0.25;

  int linkBytesPerSecond = 1_000_000_000;
  int commitMillis = 5;
  int paymentsPerSecond = 400_000;

  /** Calls fail, but the commits in progress still take effect. */
  boolean isDown;

  /** Those of the node with the same number, which usually outlasts its shard's majority. */
  final SimulatedCopyStore copies = new SimulatedCopyStore();

  final Map<Long, Long> decidedAtMillisById = new HashMap<>();

  long maxLinkDelayMillis;

  private final VirtualScheduler scheduler;
  private final Set<Long> proposedIds = new HashSet<>();
  private List<Runnable> uncommittedCalls = new ArrayList<>();
  private double uncommittedPaymentCount;
  private boolean isCommitting;
  private long linkIdleAtNanos;

  SimulatedShard(VirtualScheduler scheduler) {
    this.scheduler = scheduler;
  }

  static RpcException createUnreachableError() {
    return new RpcException(RpcException.Reason.UNREACHABLE, "no leader");
  }

  ReplicaStatus getStatus(int id) {
    return new ReplicaStatus(
        id,
        ReplicaRole.LEADER,
        1,
        id,
        List.of(),
        0,
        0,
        true,
        List.of(),
        "",
        0,
        0,
        0,
        commitMillis,
        0);
  }

  CompletableFuture<byte[]> receiveCall(Service service, byte[] request) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    if (service == Service.PACKET_COPIES ? copies.isDown : isDown) {
      scheduler.execute(() -> response.completeExceptionally(createUnreachableError()));
      return response;
    }
    if (service == Service.PACKET_COPIES) {
      PacketCopyCall call = Cbor.decode(request, PacketCopyCall.class);
      byte[] result = Cbor.encode(copies.executeCall(call, scheduler.getNowMillis()));
      scheduler.scheduleAfterMillis(
          call.store() == null ? 1 : commitMillis, () -> response.complete(result));
      return response;
    }
    long nowNanos = scheduler.getNowNanos();
    linkIdleAtNanos =
        Math.max(linkIdleAtNanos, nowNanos) + request.length * 1_000_000_000L / linkBytesPerSecond;
    maxLinkDelayMillis =
        Math.max(maxLinkDelayMillis, TimeUnit.NANOSECONDS.toMillis(linkIdleAtNanos - nowNanos));
    scheduler.scheduleTask(
        () -> handleCall(service, ShardFrames.getBody(request), response),
        linkIdleAtNanos - nowNanos + TimeUnit.MILLISECONDS.toNanos(1));
    return response;
  }

  private void handleCall(Service service, byte[] body, CompletableFuture<byte[]> response) {
    if (service == Service.SHARD) {
      response.complete(ShardFrames.encodeProbeResult());
      return;
    }
    Runnable decision =
        () -> {
          byte[] decisions =
              ShardFrames.encodeAnswers(
                  ShardFrames.decidePayments(body, offset -> decide(body, offset)));
          if (isDown) {
            response.completeExceptionally(createUnreachableError());
          } else {
            response.complete(decisions);
          }
        };
    int[] offsets = ShardFrames.listOffsets(body);
    if (IntStream.of(offsets)
        .allMatch(offset -> decidedAtMillisById.containsKey(getId(body, offset)))) {
      decision.run();
    } else {
      for (int offset : offsets) {
        uncommittedPaymentCount += proposedIds.add(getId(body, offset)) ? 1 : COPY_COST;
      }
      uncommittedCalls.add(decision);
      startCommit();
    }
  }

  private long decide(byte[] payments, int offset) {
    return Decision.pack(
        Outcome.SETTLED,
        1,
        decidedAtMillisById.computeIfAbsent(
            getId(payments, offset), unused -> scheduler.getNowMillis()));
  }

  private static long getId(byte[] payments, int offset) {
    return ByteBuffer.wrap(payments).getLong(offset + PaymentLayout.SERIAL_OFFSET);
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
            (long) (uncommittedPaymentCount * 1e9 / paymentsPerSecond)));
    isCommitting = true;
    uncommittedCalls = new ArrayList<>();
    uncommittedPaymentCount = 0;
  }
}
