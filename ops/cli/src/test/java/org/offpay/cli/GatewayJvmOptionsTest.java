package org.offpay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GatewayJvmOptionsTest {
  private static final int LIVE_MIB = 240;

  /** Nearly fills the initial old generation, and prints the heap's MiB after full collections. */
  static final class HeapFiller {
    private HeapFiller() {}

    public static void main(String[] arguments) {
      byte[][] buffers = new byte[LIVE_MIB * 32][];
      for (int index = 0; index < 4 * buffers.length; index++) {
        buffers[index % buffers.length] = new byte[32 << 10];
      }
      System.out.print(Runtime.getRuntime().totalMemory() >> 20);
    }
  }

  @Test
  void shippedOptions_liveDataFillsInitialHeap_heapGrowsToTwiceThat() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/distribution/lib/jvm/common.options",
                "@src/main/distribution/lib/jvm/gateway.options",
                "-XX:MaxRAM=8g",
                "-cp",
                "target/test-classes",
                HeapFiller.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String heapMib = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(Integer.parseInt(heapMib)).isGreaterThan(2 * LIVE_MIB);
  }
}
