package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.consensus.jraft.JraftOptions.ELECTION_TIMEOUT_MILLIS;

import com.alipay.sofa.jraft.option.ReadOnlyOption;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class JraftOptionsTest {
  @Test
  void getLeaderLeaseTimeoutMs_slowQuorum_coversTwoRoundTripsAndServesNoReads() {
    int roundTripMillis = 600;
    JraftOptions options = createOptions(/* responseAgeMillis= */ roundTripMillis);

    assertThat(options.getLeaderLeaseTimeoutMs()).isGreaterThan(2 * roundTripMillis);
    assertThat(options.getRaftOptions().getReadOnlyOptions())
        .isEqualTo(ReadOnlyOption.ReadOnlySafe);
  }

  @Test
  void getLeaderLeaseTimeoutMs_silentQuorum_isBelowElectionTimeout() {
    assertThat(createOptions(ELECTION_TIMEOUT_MILLIS).getLeaderLeaseTimeoutMs())
        .isLessThan(ELECTION_TIMEOUT_MILLIS);
  }

  private static JraftOptions createOptions(int responseAgeMillis) {
    return new JraftOptions(
        (peerId, request, callback, timeoutMillis) -> {},
        ForkJoinPool.commonPool(),
        timeoutMillis -> responseAgeMillis < timeoutMillis,
        MeasuredDelays.NONE);
  }
}
