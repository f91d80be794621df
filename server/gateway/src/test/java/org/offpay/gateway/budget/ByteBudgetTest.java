package org.offpay.gateway.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteBudgetTest {
  private static final int BODY_BYTES = 300_000;

  /**
   * A client that fills the share sends for 10 s, and then pauses while another request arrives.
   */
  @ParameterizedTest
  @CsvSource({
    "8000,0,300000,false",
    "8000,4,300000,false",
    "8000,5,300000,true",
    "1000,0,300000,true",
    "8000,0,1000,true"
  })
  void tryReserve_shareIsFull_evictsLateClientOrForSmallRequest(
      int bytesPerSecond, int pauseSeconds, int requestBytes, boolean isEvictionExpected) {
    AtomicLong clockNanos = new AtomicLong();
    AtomicBoolean isEvicted = new AtomicBoolean();
    ByteBudget budget = new ByteBudget(8 << 20, clockNanos::get);
    ByteBudget.Lease lease = budget.createLease(WorkClass.UPLOAD);
    lease.forceResize(3 << 20);
    for (int second = 0; second <= 10; second++) {
      clockNanos.set(TimeUnit.SECONDS.toNanos(second));
      lease.allowEviction(() -> isEvicted.set(true), second * bytesPerSecond, BODY_BYTES);
    }
    clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(pauseSeconds));

    assertThat(budget.tryReserve(WorkClass.UPLOAD, requestBytes) != null)
        .isEqualTo(isEvictionExpected);
    assertThat(isEvicted.get()).isEqualTo(isEvictionExpected);
  }

  @ParameterizedTest
  @CsvSource({"17000,true", "34000,true", "100000,false"})
  void tryReserve_otherRequestHasWaitedUnread_evictsItIfItsClientSentLittle(
      int sentBytes, boolean isEvictionExpected) {
    AtomicLong clockNanos = new AtomicLong();
    ByteBudget budget = new ByteBudget(8 << 20, clockNanos::get);
    ByteBudget.Lease lease = budget.createLease(WorkClass.UPLOAD);
    lease.forceResize(3 << 20);
    lease.recordWait(TimeUnit.SECONDS.toNanos(30));
    lease.allowEviction(() -> {}, 17_000, BODY_BYTES);
    lease.allowEviction(() -> {}, sentBytes, BODY_BYTES);
    assertThat(budget.tryReserve(WorkClass.UPLOAD, BODY_BYTES)).isNull();

    clockNanos.set(TimeUnit.MILLISECONDS.toNanos(300));

    assertThat(budget.tryReserve(WorkClass.UPLOAD, BODY_BYTES) != null)
        .isEqualTo(isEvictionExpected);
  }
}
