package org.offpay.io;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  @Test
  void acquire_lockedDirectory_failsUntilClosed(@TempDir Path parent) throws IOException {
    DirectoryLock lock = DirectoryLock.acquire(parent.resolve("data"), "first");

    assertThatIOException()
        .isThrownBy(() -> DirectoryLock.acquire(parent.resolve("data/../data"), "in use"))
        .withMessage("in use");

    lock.close();
    DirectoryLock.acquire(parent.resolve("data"), "still in use").close();
  }
}
