package org.offpay.consensus.recovery;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;

/**
 * The state with which a replica stopped while another member was down. It replaces the recovery
 * record after a reboot if the witness still has {@code token}. The witness keeps that in memory
 * and confirms it once, so no copy of this disk can resume a second time.
 */
public record ShutdownRecord(int witnessId, long token, long incarnation, VoterState state) {
  /**
   * Returns null if {@code file} is absent or damaged, in which case it cannot resume a replica.
   */
  public static @Nullable ShutdownRecord readFile(Path file) throws IOException {
    try {
      return Encoding.readChecksummed(
          file,
          input ->
              new ShutdownRecord(
                  input.readInt(), input.readLong(), input.readLong(), VoterState.readFrom(input)));
    } catch (CorruptStorageException e) {
      return null;
    }
  }

  public void writeFile(Path file) throws IOException {
    DurableFiles.write(
        file,
        Encoding.encodeChecksummed(
            output -> {
              output.writeInt(witnessId);
              output.writeLong(token);
              output.writeLong(incarnation);
              state.writeTo(output);
            }));
  }
}
