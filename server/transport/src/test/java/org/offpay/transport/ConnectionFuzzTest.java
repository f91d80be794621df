package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.testsupport.TestAuthority;

/** Sends bytes to the frame parser through an in-memory TLS connection. */
class ConnectionFuzzTest {
  private static final int HEADER_BYTES = 15;
  private static final int SHORT_RECORD_BYTES = 7;
  private static final byte[] REQUEST = encodeFrame(Connection.REQUEST, 2, 3, new byte[20]);

  private static TlsCredentials credentials;

  @BeforeAll
  static void createCredentials(@TempDir Path directory) {
    new TestAuthority().writeCredentials(directory, Identity.ofNode(0).toSubject());
    credentials = TlsCredentials.load(directory);
  }

  @Test
  void receive_frameInSeveralRecords_deliversIt() {
    assertThat(receiveFrames(REQUEST, SHORT_RECORD_BYTES)).isEqualTo(REQUEST);
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "2m")
  @EnabledIfEnvironmentVariable(
      named = "JAZZER_FUZZ",
      matches = "1",
      disabledReason = "the agent slows the other tests")
  void decode_anyBytes_deliversAPrefixWhateverTheRecordSize(byte[] input) {
    byte[] frames = receiveFrames(input, input.length);

    assertThat(frames)
        .isEqualTo(Arrays.copyOf(input, frames.length))
        .isEqualTo(receiveFrames(input, SHORT_RECORD_BYTES));
  }

  static Stream<byte[]> listSeeds() {
    byte[] ping = encodeFrame(Connection.PING, 0, 0, new byte[0]);
    return Stream.of(
        ByteBufUtil.getBytes(Unpooled.wrappedBuffer(REQUEST, ping, REQUEST)),
        Arrays.copyOf(REQUEST, REQUEST.length - 1),
        Arrays.copyOf(REQUEST, REQUEST.length + 1));
  }

  /** Returns the encoding of the frames that the parser delivers. */
  private static byte[] receiveFrames(byte[] input, int recordBytes) {
    RecordingConnection connection = new RecordingConnection();
    EmbeddedChannel client =
        new EmbeddedChannel(credentials.getClientContext().newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel server =
        new EmbeddedChannel(
            credentials.getServerContext().newHandler(ByteBufAllocator.DEFAULT),
            new CloseDeferrer(),
            connection);
    while (!client.outboundMessages().isEmpty()) {
      forwardRecords(client, server);
      forwardRecords(server, client);
    }
    assertThat(connection.isReady()).isTrue();
    for (int offset = 0; offset < input.length; offset += recordBytes) {
      client.writeOutbound(
          Unpooled.copiedBuffer(input, offset, Math.min(recordBytes, input.length - offset)));
      forwardRecords(client, server);
    }
    assertThat(connection.closeCause)
        .matches("(?s)|(transport version|payload length|refused by the peer).*");
    server.pipeline().remove(CloseDeferrer.class);
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    return connection.frames.toByteArray();
  }

  private static void forwardRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (receiver.isOpen() && !sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.<ByteBuf>readOutbound());
    }
  }

  private static byte[] encodeFrame(int type, int serviceNumber, long callId, byte[] payload) {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .put(new byte[] {1, (byte) type, (byte) serviceNumber})
        .putLong(callId)
        .putInt(payload.length)
        .put(payload)
        .array();
  }

  /** An embedded channel closes at once, but a socket may first deliver more bytes. */
  private static final class CloseDeferrer extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {}
  }

  private static final class RecordingConnection extends Connection {
    final ByteArrayOutputStream frames = new ByteArrayOutputStream();
    String closeCause = "";

    RecordingConnection() {
      super(credentials);
    }

    @Override
    void onAuthenticated(Identity peer) {}

    @Override
    void onFrame(int type, int serviceNumber, long callId, ByteBuf payload) {
      frames.writeBytes(encodeFrame(type, serviceNumber, callId, ByteBufUtil.getBytes(payload)));
    }

    @Override
    void onPartialFrame() {}

    @Override
    void onClosed(String cause) {
      closeCause = cause;
    }
  }
}
