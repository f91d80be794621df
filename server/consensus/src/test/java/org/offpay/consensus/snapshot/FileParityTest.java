package org.offpay.consensus.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;

class FileParityTest {
  private static final int STRIPE_BYTES = FileParity.COLUMN_COUNT * FileParity.BLOCK_BYTES;

  /** Wherever it starts, such a range touches each column at most once. */
  private static final int MAX_RANGE_BYTES = STRIPE_BYTES - FileParity.BLOCK_BYTES;

  @TempDir Path directory;
  private final Random random = new Random(1);

  @Test
  void writeRepairedFile_randomRangeOverwrittenOrTruncated_writesTheOriginal() throws IOException {
    for (int count = 0; count < 100; count++) {
      byte[] original = createContent(1 + random.nextInt(4 * STRIPE_BYTES));
      int rangeBytes = 1 + random.nextInt(Math.min(original.length, MAX_RANGE_BYTES));
      int offset = random.nextInt(original.length - rangeBytes + 1);
      byte[] overwritten = original.clone();
      Arrays.fill(overwritten, offset, offset + rangeBytes, (byte) 0);

      assertThat(repairContent(original, overwritten)).isEqualTo(original);
      assertThat(repairContent(original, Arrays.copyOf(original, original.length - rangeBytes)))
          .isEqualTo(original);
    }
  }

  @Test
  void writeRepairedFile_twoBlocksOfOneColumnDamaged_fails() {
    byte[] original = createContent(2 * STRIPE_BYTES);
    byte[] damaged = original.clone();
    damaged[0]++;
    damaged[STRIPE_BYTES + 1]++;

    assertThatThrownBy(() -> repairContent(original, damaged))
        .isInstanceOf(CorruptStorageException.class);
  }

  private byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return content;
  }

  private byte[] repairContent(byte[] original, byte[] damaged) throws IOException {
    FileParity.Builder builder = new FileParity.Builder();
    int splitOffset = random.nextInt(original.length);
    builder.addBytes(ByteBuffer.wrap(original, 0, splitOffset));
    builder.addBytes(ByteBuffer.wrap(original, splitOffset, original.length - splitOffset));
    FileParity parity =
        Encoding.decode(
            ByteBuffer.wrap(Encoding.encode(builder.build()::writeTo)), FileParity::readFrom);
    Path repairedFile = directory.resolve("repaired");
    try (FileChannel output = FileIo.openOrCreate(repairedFile)) {
      parity.writeRepairedFile(
          Files.write(directory.resolve("damaged"), damaged), original.length, output.truncate(0));
    }
    return Files.readAllBytes(repairedFile);
  }
}
