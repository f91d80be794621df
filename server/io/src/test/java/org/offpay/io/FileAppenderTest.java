package org.offpay.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.io.FileAppender.CachePolicy;

class FileAppenderTest {
  private final ByteBuffer buffer = FileAppender.allocateBuffer();
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void flush_randomSizesAndReopening_isVisibleToCachedReads(CachePolicy policy) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    Random random = new Random(1);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    FileChecksum checksum = new FileChecksum();
    for (int[] sizes : new int[][] {{0, 4096, 1}, {4094, 1}, {7, 5 << 20, 9000}, {2 << 20, 3}}) {
      try (FileAppender appender = new FileAppender(file, expected.size(), policy, buffer)) {
        for (int size : sizes) {
          byte[] bytes = new byte[size];
          random.nextBytes(bytes);
          expected.write(bytes);
          checksum.addBytes(ByteBuffer.wrap(bytes));
          appender.appendBytes(ByteBuffer.wrap(bytes));
          appender.flush();
          assertThat(
                  Arrays.mismatch(
                      Arrays.copyOf(Files.readAllBytes(file), expected.size()),
                      expected.toByteArray()))
              .isEqualTo(-1);
        }
      }
      assertThat(file).hasSize(expected.size());
      assertThat(FileChecksum.computeValue(file)).isEqualTo(checksum.getValue());
    }
  }

  @Test
  void close_longerFileWasOverwritten_keepsItsBlocks() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[20_000]);
    try (FileAppender appender = new FileAppender(file, 0, CachePolicy.BYPASS, buffer)) {
      appender.appendBytes(ByteBuffer.wrap(new byte[] {1}));
      appender.flush();
    }
    assertThat(Files.readAllBytes(file)).hasSize(20_000).startsWith(1, 0);
  }

  @Test
  void constructor_offsetAfterEndOfFile_fails() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[10]);
    assertThatThrownBy(() -> new FileAppender(file, 11, CachePolicy.BYPASS, buffer))
        .hasMessageContaining("ends before offset 11");
  }
}
