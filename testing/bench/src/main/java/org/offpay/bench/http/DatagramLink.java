package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import org.offpay.bench.http.ConnectionPool.Target;
import org.offpay.client.DatagramExchange;
import org.offpay.client.GatewaySelector;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;

/** What the phones of one event loop share to send datagrams: sockets, a cipher and tokens. */
final class DatagramLink {
  /** Several source ports spread over a gateway's sockets, and multiply the receive buffer. */
  private static final int PORTS_PER_GATEWAY = 4;

  /** The unused tokens of all event loops. */
  final Queue<DatagramToken> tokens;

  private final Cipher cipher = NativeCryptoProvider.INSTANCE.createAesGcmCipher();
  private final List<DatagramPort> ports;

  DatagramLink(
      EventLoop eventLoop,
      List<Target> targets,
      ConnectionProfile profile,
      Queue<DatagramToken> tokens) {
    this.tokens = tokens;
    int gatewayCount = targets.size();
    double lossFraction = profile.uplink().datagramLossFraction();
    ports =
        IntStream.range(0, profile.datagramFraction() > 0 ? gatewayCount * PORTS_PER_GATEWAY : 0)
            .map(index -> index / PORTS_PER_GATEWAY)
            .mapToObj(
                gateway ->
                    new DatagramPort(
                        eventLoop, gateway, targets.get(gateway).socketAddress(), lossFraction))
            .toList();
  }

  DatagramExchange createExchange(
      DatagramToken token, SyncRequest request, GatewaySelector selector) {
    return new DatagramExchange(
        cipher,
        ThreadLocalRandom.current(),
        token,
        request,
        /* allowanceCount= */ 0,
        selector,
        selector.selectFirst(System.nanoTime()));
  }

  /** Returns the same port for the same {@code gateway} and non-negative {@code phone}. */
  DatagramPort getPort(int gateway, int phone) {
    return ports.get(gateway * PORTS_PER_GATEWAY + phone % PORTS_PER_GATEWAY);
  }
}
