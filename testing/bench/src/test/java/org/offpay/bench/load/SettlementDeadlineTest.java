package org.offpay.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettlementDeadlineTest {
  /** Two overflow logs, of which the larger needs 100 s at the least rate of replay. */
  @ParameterizedTest
  @CsvSource({"20, 40000000, 30", "20, 39999999, 50", "120, 1, 130"})
  void recordOverflowBytes_logsShrinkOrNot_extendsOnlyWithProgressAndUpToTheLimit(
      long second, double totalBytes, long expectedSecond) {
    SettlementDeadline deadline =
        new SettlementDeadline(0, DoubleStream.of(33_700_000, 6_300_000).summaryStatistics());

    deadline.recordOverflowBytes(second * 1_000_000, totalBytes);

    assertThat(deadline.getMicros()).isEqualTo(expectedSecond * 1_000_000);
  }
}
