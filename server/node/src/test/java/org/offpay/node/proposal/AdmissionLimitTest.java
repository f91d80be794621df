package org.offpay.node.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.offpay.transport.RpcException;

class AdmissionLimitTest {
  private final AdmissionLimit limit = new AdmissionLimit("the calls", 1000);

  @Test
  void admitCall_limitReached_refusesUntilEarlierCallCompletes() {
    CompletableFuture<String> first = new CompletableFuture<>();
    limit.admitCall(1000, () -> first);

    Throwable refusal =
        limit.admitCall(1, CompletableFuture::new).handle((result, error) -> error).getNow(null);
    first.complete("first");

    assertThat(RpcException.from(refusal).getReason()).isEqualTo(RpcException.Reason.OVERLOADED);
    assertThat(limit.admitCall(1, () -> CompletableFuture.completedFuture("third")))
        .isCompletedWithValue("third");
  }

  @Test
  void admitCall_callThrows_releasesItsBytes() {
    assertThat(
            limit.admitCall(
                1000,
                () -> {
                  throw new IllegalStateException();
                }))
        .isCompletedExceptionally();
    assertThat(limit.getAdmittedBytes()).isZero();
  }
}
