package org.offpay.node.proposal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.offpay.transport.Futures;
import org.offpay.transport.RpcException;

/** Bounds the memory of unanswered calls of one kind, and refuses further calls explicitly. */
public final class AdmissionLimit {
  /** The futures and objects that every call holds besides its bytes. */
  private static final int CALL_OVERHEAD_BYTES = 512;

  private final String queueName;
  private final long maxBytes;
  private final AtomicLong admittedBytes = new AtomicLong();
  private final LongAdder refusalCount = new LongAdder();

  public AdmissionLimit(String queueName, long maxBytes) {
    this.queueName = queueName;
    this.maxBytes = maxBytes;
  }

  /** Starts {@code call} and counts it until it completes, or fails with {@code OVERLOADED}. */
  public <T> CompletableFuture<T> admitCall(int payloadBytes, Supplier<CompletableFuture<T>> call) {
    if (admittedBytes.get() >= maxBytes) {
      refusalCount.increment();
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Reason.OVERLOADED, queueName + " exceed " + maxBytes + " bytes"));
    }
    int callBytes = payloadBytes + CALL_OVERHEAD_BYTES;
    admittedBytes.addAndGet(callBytes);
    return Futures.captureError(call)
        .whenComplete((result, error) -> admittedBytes.addAndGet(-callBytes));
  }

  public long getAdmittedBytes() {
    return admittedBytes.get();
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }
}
