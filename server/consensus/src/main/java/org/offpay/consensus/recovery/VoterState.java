package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.EntryId;
import org.offpay.io.FileIo;

/**
 * What a replica has promised: its term, its vote in that term, and the position below which it
 * supports no candidate.
 */
public record VoterState(long term, int votedNodeId, EntryId floor) {
  static final int NO_VOTE = -1;

  /** The replica may have voted in this term. No node has this id, the library's highest. */
  static final int UNRECORDED_VOTE = 0xffff;

  static final VoterState INITIAL = new VoterState(0, NO_VOTE, EntryId.NONE);

  /** Returns null if {@code file} has never been written. */
  static @Nullable VoterState readFile(Path file) throws IOException {
    if (Files.notExists(file) || Files.size(file) == 0) {
      return null;
    }
    return Encoding.readChecksummed(file, VoterState::readFrom);
  }

  static VoterState readFrom(DataInput input) throws IOException {
    return new VoterState(input.readLong(), input.readInt(), EntryId.readFrom(input));
  }

  /** Overwrites the file in place. The value fits in one sector, which a disk writes atomically. */
  void writeFile(FileChannel channel) throws IOException {
    FileIo.writeFully(channel, 0, ByteBuffer.wrap(encode()));
  }

  byte[] encode() {
    return Encoding.encodeChecksummed(this::writeTo);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(term);
    output.writeInt(votedNodeId);
    floor.writeTo(output);
  }

  VoterState withFloor(EntryId newFloor) {
    return new VoterState(term, votedNodeId, newFloor);
  }

  /** Returns whether this state has forgotten a promise that {@code recorded} holds. */
  boolean isBehind(VoterState recorded) {
    boolean lacksVote =
        term == recorded.term
            && recorded.votedNodeId != NO_VOTE
            && recorded.votedNodeId != votedNodeId;
    return term < recorded.term || lacksVote || floor.isBehind(recorded.floor);
  }
}
