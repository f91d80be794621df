package org.offpay.wallet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.offpay.protocol.sync.DatagramToken;

/** The UDP port of {@link TestBank}. */
final class TestDatagramPort implements AutoCloseable {
  private final DatagramChannel channel = DatagramChannel.open();
  private final Selector selector = Selector.open();

  /** {@code responder} returns null to drop a datagram. */
  TestDatagramPort(InetSocketAddress address, UnaryOperator<byte[]> responder) throws IOException {
    channel.bind(address).configureBlocking(false).register(selector, SelectionKey.OP_READ);
    Thread thread = new Thread(() -> serveDatagrams(responder));
    thread.setDaemon(true);
    thread.start();
  }

  /** A socket that is connected to itself reports its port to all others as closed. */
  void setReachable(boolean isReachable) {
    try {
      channel.disconnect();
      if (!isReachable) {
        channel.connect(channel.getLocalAddress());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    selector.close();
    channel.close();
  }

  private void serveDatagrams(UnaryOperator<byte[]> responder) {
    ByteBuffer buffer = ByteBuffer.allocate(DatagramToken.MAX_DATAGRAM_LENGTH);
    try {
      while (true) {
        selector.select(key -> {});
        SocketAddress phone = channel.receive(buffer.clear());
        byte[] answer =
            phone == null
                ? null
                : responder.apply(Arrays.copyOf(buffer.array(), buffer.position()));
        if (answer != null) {
          channel.send(ByteBuffer.wrap(answer), phone);
        }
      }
    } catch (ClosedSelectorException | ClosedChannelException closed) {
      // The test has ended.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
