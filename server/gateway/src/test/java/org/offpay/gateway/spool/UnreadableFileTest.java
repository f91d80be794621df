package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.offpay.gateway.packets.PipelineFixture.waitUntil;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.gateway.budget.ByteBudget;

/** A spool file of four blocks with eight records each, of which a range cannot be read. */
class UnreadableFileTest {
  private static final Partition SHARD = new Partition(3);
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int PACKET_BYTES = BLOCK_BYTES / 8 - SpoolCodec.RECORD_HEADER_BYTES;

  @TempDir Path directory;
  private SpoolFile file;
  private volatile int errorStartOffset = BLOCK_BYTES;
  private volatile int errorEndOffset = 2 * BLOCK_BYTES;

  @BeforeEach
  void createFile() throws IOException {
    file =
        new SpoolFile(directory, SHARD, 1, 1, 0) {
          @Override
          SeekableByteChannel openChannel() throws IOException {
            return injectErrors(super.openChannel());
          }
        };
    file.appendPackets(
        IntStream.range(0, 32)
            .mapToObj(number -> ByteBuffer.allocate(PACKET_BYTES).putInt(number).array())
            .toList());
  }

  @Test
  void replay_oneUnreadableBlock_decidesTheOthersAndKeepsFileUntilItIsReadable(
      @TempDir Path emptyDirectory) throws IOException {
    Set<Integer> decidedNumbers = ConcurrentHashMap.newKeySet();
    try (Spool spool = Spool.open(emptyDirectory, 1 << 20, new SimpleMeterRegistry())) {
      spool.startReplay(
          ByteBudget.createForHeap(),
          partition -> true,
          (partition, packets) -> {
            packets.forEach(packet -> decidedNumbers.add(ByteBuffer.wrap(packet).getInt()));
            return CompletableFuture.completedFuture(List.of());
          });
      PartitionSpool partition = new PartitionSpool(SHARD, spool);
      partition.addFile(file);
      spool.scheduler.execute(partition::startReplays);

      waitUntil(() -> file.failedReplayCount > 0);
      assertThat(decidedNumbers).hasSize(24).noneMatch(number -> number / 8 == 1);
      assertThat(partition.getBacklogBytes()).isZero();

      errorEndOffset = 0;
      waitUntil(() -> partition.getByteCount() == 0);
      assertThat(decidedNumbers).hasSize(32);
    }
  }

  @Test
  void readContent_noReadableBlock_throws() {
    errorStartOffset = 0;
    errorEndOffset = Integer.MAX_VALUE;

    assertThatIOException().isThrownBy(() -> file.readContent());

    assertThat(file.hasUnreadBytes()).isTrue();
  }

  private SeekableByteChannel injectErrors(SeekableByteChannel channel) {
    return (SeekableByteChannel)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SeekableByteChannel.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("read")
                  && channel.position() < errorEndOffset
                  && channel.position() + ((ByteBuffer) arguments[0]).remaining()
                      > errorStartOffset) {
                throw new IOException("Input/output error");
              }
              Object result = method.invoke(channel, arguments);
              return channel.equals(result) ? proxy : result;
            });
  }
}
