package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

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
    assertThat(sources.getBacklogShare(createAddress(1))).isEqualTo(0.25);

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

  private static InetAddress createAddress(int number) throws UnknownHostException {
    return InetAddress.getByAddress(ByteBuffer.allocate(4).putInt(number).array());
  }
}
