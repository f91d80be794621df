package org.offpay.audit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.offpay.admin.bank.AuditDirectory;
import org.offpay.api.history.Cursor;
import org.offpay.audit.AuditReport.BalanceOrigin;

/**
 * The directory in which a passed audit leaves what the next one needs in order to continue: the
 * state file, and the {@link PaymentLog}. It is derived data, so an unusable one costs only time.
 */
final class Checkpoint {
  private static final int FORMAT_VERSION = 1;

  private static final int BUFFER_BYTES = 1 << 16;

  /**
   * The start of the state. The closing balances and the replay's state follow it.
   *
   * @param cursor the end of what was verified
   * @param balancesFrom where the first audit of the series took its opening balances
   */
  record Header(String bankId, Cursor cursor, BalanceOrigin origin, Cursor balancesFrom) {}

  interface StateReader {
    void readState(DataInput input) throws IOException;
  }

  interface StateWriter {
    /** Returns the names of the payment files that the state refers to. */
    Set<String> writeState(DataOutput output) throws IOException;
  }

  private final AuditDirectory directory;
  private final Path stateFile;

  Checkpoint(Path directory) {
    this.directory = new AuditDirectory(directory);
    stateFile = this.directory.getStateFile();
  }

  /** Returns whether {@code cursor} is at or after {@code other} on every shard. */
  static boolean hasReached(Cursor cursor, Cursor other) {
    return IntStream.range(0, other.positions().size())
        .allMatch(shard -> cursor.getPosition(shard) >= other.getPosition(shard));
  }

  static byte[] readBytes(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }

  static void writeBytes(DataOutput output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  /** Verifies the whole state, or throws. */
  Optional<Header> findHeader() throws IOException {
    if (Files.notExists(stateFile)) {
      return Optional.empty();
    }
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(stateFile), new CRC32C())) {
      input.skipNBytes(Files.size(stateFile) - Long.BYTES);
      long checksum = input.getChecksum().getValue();
      if (new DataInputStream(input).readLong() != checksum) {
        throw new IOException(stateFile + " is damaged: checksum mismatch");
      }
    }
    try (DataInputStream input = openState()) {
      return Optional.of(readHeader(input));
    }
  }

  /** Adds the closing balances to {@code balances}, and passes the rest to {@code reader}. */
  void readState(WalletDifferences balances, StateReader reader) throws IOException {
    try (DataInputStream input = openState()) {
      readHeader(input);
      balances.readState(input);
      reader.readState(input);
    }
  }

  /** Replaces the state atomically. */
  void writeState(Header header, WalletDifferences balances, StateWriter writer)
      throws IOException {
    Path staging = directory.createFile();
    CRC32C checksum = new CRC32C();
    Set<String> keptNames;
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(Files.newOutputStream(staging), checksum), BUFFER_BYTES))) {
      output.writeInt(FORMAT_VERSION);
      output.writeUTF(header.bankId());
      output.writeUTF(header.cursor().toString());
      output.writeUTF(header.origin().name());
      output.writeUTF(header.balancesFrom().toString());
      balances.writeState(output);
      keptNames = writer.writeState(output);
      output.flush();
      output.writeLong(checksum.getValue());
    }
    directory.commitState(staging, keptNames);
  }

  private DataInputStream openState() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Files.newInputStream(stateFile), BUFFER_BYTES));
  }

  private Header readHeader(DataInput input) throws IOException {
    int version = input.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected %d".formatted(stateFile, version, FORMAT_VERSION));
    }
    return new Header(
        input.readUTF(),
        Cursor.parse(input.readUTF()),
        BalanceOrigin.valueOf(input.readUTF()),
        Cursor.parse(input.readUTF()));
  }
}
