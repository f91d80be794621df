package org.offpay.cluster.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.FileFilter;
import org.junit.jupiter.api.Test;

class DiskMetricsTest {
  @Test
  void findFullestVolume_subdirectoryOnAFullerVolume_returnsIt() {
    File spool = createDirectory("data/spool", 1, 10);
    File data = createDirectory("data", 50, 100, spool, createDirectory("data/deleted", 0, 0));

    assertThat(DiskMetrics.findFullestVolume(data)).isSameAs(spool);
  }

  private static File createDirectory(
      String path, long usableBytes, long totalBytes, File... children) {
    return new File(path) {
      private static final long serialVersionUID = 1;

      @Override
      public long getUsableSpace() {
        return usableBytes;
      }

      @Override
      public long getTotalSpace() {
        return totalBytes;
      }

      @Override
      public File[] listFiles(FileFilter filter) {
        return children;
      }
    };
  }
}
