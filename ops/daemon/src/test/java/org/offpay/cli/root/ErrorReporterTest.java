package org.offpay.cli.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ErrorReporterTest {
  @Test
  void describeFailure_wrappedFileError_namesCauseAndPath() {
    Throwable failure =
        new CompletionException(new UncheckedIOException(new NoSuchFileException("/a/b")));

    assertThat(ErrorReporter.describeFailure(failure)).isEqualTo("no such file or directory: /a/b");
  }

  @Test
  void describeFailure_causeChain_statesEachMessageOnce() {
    Throwable failure =
        new IOException(
            "backup failed", new IOException("node-1: refused", new IOException("refused")));

    assertThat(ErrorReporter.describeFailure(failure)).isEqualTo("backup failed: node-1: refused");
  }
}
