package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DisconnectSourcesTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final DisconnectSources sources = new DisconnectSources(clockNanos::get);

  @Test
  void getBacklogShare_oneHeavyAndManyLightSources_countsHeavyOneOnlyAgainstItself()
      throws UnknownHostException {
    for (int number = 1; number <= 10_000; number++) {
      sources.recordDisconnect(createAddress(number), 1_000);
      sources.recordDisconnect(createAddress(0), 3_000);
    }

    assertThat(sources.getBacklogShare(createAddress(0))).isEqualTo(1);
    // The first 174 uploads of address 0 preceded its becoming heavy.
    assertThat(sources.getBacklogShare(createAddress(1))).isEqualTo((1e7 + 174 * 3_000) / 4e7);

    clockNanos.addAndGet(TimeUnit.MINUTES.toNanos(2));
    assertThat(sources.getBacklogShare(createAddress(1))).isEqualTo(1);
  }

  @Test
  void getBacklogShare_floodAlternatesThousandAddresses_countsOnlyAgainstThem()
      throws UnknownHostException {
    for (int number = 0; number < 4_000; number++) {
      sources.recordDisconnect(createAddress(1 + number % 1_000), 325_000);
      clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(50));
    }

    assertThat(sources.getBacklogShare(createAddress(1))).isEqualTo(1);
    assertThat(sources.getBacklogShare(createAddress(0))).isLessThan(0.01);
  }

  @ParameterizedTest
  @CsvSource({"10.1.%d.%d,10.2.0.1", "2001:db8:%d:%d::1,2001:db9::1"})
  void getBacklogShare_floodUsesNewAddressesOfOneNetwork_countsOnlyAgainstThatNetwork(
      String floodFormat, String otherAddress) throws UnknownHostException {
    for (int number = 0; number < 4_000; number++) {
      sources.recordDisconnect(
          InetAddress.getByName(floodFormat.formatted(number % 200, number / 200)), 325_000);
    }

    assertThat(sources.getBacklogShare(InetAddress.getByName(floodFormat.formatted(1, 250))))
        .isEqualTo(1);
    assertThat(sources.getBacklogShare(InetAddress.getByName(otherAddress))).isLessThan(0.01);
  }

  @Test
  void getBacklogShare_eachNewAddressBecomesHeavy_countsItsFirstUploadAgainstTheNext()
      throws UnknownHostException {
    for (int number = 0; number < 2_000; number++) {
      sources.recordDisconnect(createAddress(1 + number / 2), 325_000);
    }

    assertThat(sources.getBacklogShare(createAddress(0))).isEqualTo(0.5);
  }

  /** Each {@code number} has its own /16 prefix. */
  private static InetAddress createAddress(int number) throws UnknownHostException {
    return InetAddress.getByAddress(ByteBuffer.allocate(4).putInt(number << 16).array());
  }
}
