package org.offpay.wallet.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/** A counter in a file of 8 bytes, whose directory must exist. */
public record FileSigningCounter(Path file) implements SigningCounter {
  @Override
  public OptionalLong readCount() {
    try {
      byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      // A crash during the first write leaves the file empty.
      return content.length == Long.BYTES
          ? OptionalLong.of(ByteBuffer.wrap(content).getLong())
          : OptionalLong.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read signing counter " + file, e);
    }
  }

  @Override
  public void writeCount(long count) {
    try {
      Files.write(
          file,
          ByteBuffer.allocate(Long.BYTES).putLong(count).array(),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write signing counter " + file, e);
    }
  }
}
