package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    file.appendPackets(SpoolDriver.createPackets(0, 32, PACKET_BYTES));
  }

  @Test
  void replay_oneUnreadableBlock_decidesTheOthersAndKeepsFileUntilItIsReadable(
      @TempDir Path emptyDirectory) throws IOException {
    SpoolDriver driver = new SpoolDriver(emptyDirectory);
    driver.spool.appendPackets(SHARD, SpoolDriver.createPackets(32, 1));
    driver.spool.listNonEmptyPartitions().get(0).recoverFile(file);

    driver.replayPackets(3, number -> true);
    assertThat(Set.copyOf(driver.decidedNumbers)).hasSize(25).noneMatch(number -> number / 8 == 1);
    assertThat(driver.spool.isEmpty()).isFalse();

    errorEndOffset = 0;
    driver.replayPackets(6, number -> true);
    assertThat(Set.copyOf(driver.decidedNumbers)).hasSize(33);
    assertThat(driver.spool.isEmpty()).isTrue();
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
