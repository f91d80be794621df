package org.offpay.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.budget.ByteBudget;

class ConnectionTableTest {
  private long nowNanos;
  private final ConnectionTable table =
      new ConnectionTable(
          10, new ConnectionMetrics(new SimpleMeterRegistry(), "test"), () -> nowNanos);

  @Test
  void sweepConnections_idleTimeoutElapsed_closesOnlyConnectionsWithoutProgress() {
    EmbeddedChannel uploading = openConnection();
    EmbeddedChannel busy = openConnection();
    EmbeddedChannel silent = openConnection();
    writeText(uploading, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n");
    writeText(busy, "POST / HTTP/1.1\r\nHost: a\r\n\r\n");
    nowNanos = ConnectionTable.IDLE_TIMEOUT.toNanos() - 1;
    writeText(uploading, "a");
    table.sweepConnections();
    assertThat(silent.isOpen()).isTrue();

    nowNanos++;
    table.sweepConnections();

    assertThat(List.of(uploading, busy, silent))
        .map(Channel::isOpen)
        .containsExactly(true, true, false);
    assertThat(table.getOpenCount()).isEqualTo(2);
  }

  private EmbeddedChannel openConnection() {
    SerialRequestDecoder decoder = new SerialRequestDecoder();
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    Router router = new Router(List.of(new Route("POST", "/", 2, request -> {})));
    AcceptedConnection connection =
        new AcceptedConnection(
            channel, decoder, router, table, ByteBudget.createForHeap(), Runnable::run);
    channel.pipeline().addLast(connection);
    table.addConnection(connection);
    return channel;
  }

  private static void writeText(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
  }
}
