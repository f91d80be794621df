package org.offpay.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IOBiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;

class VoteStoreTest {
  private static final EntryId TAIL = new EntryId(1, 10);

  @TempDir Path directory;

  @Test
  void findRecoveryCause_voteRolledBackAfterARestartAndASnapshot_isDetected() throws IOException {
    runProcess((votes, record) -> votes.setTermAndVotedFor(1, Members.toPeer(1)));
    byte[] oldVote = Files.readAllBytes(directory.resolve("vote"));
    runProcess((votes, record) -> votes.setTermAndVotedFor(2, Members.toPeer(3)));
    runProcess((votes, record) -> record.setSnapshotTail(TAIL));
    runProcess((votes, record) -> assertThat(votes.findRecoveryCause()).isEmpty());

    Files.write(directory.resolve("vote"), oldVote);

    for (int start = 0; start < 2; start++) {
      runProcess(
          (votes, record) ->
              assertThat(votes.findRecoveryCause())
                  .hasValue("its disk is behind its recovery record"));
    }
  }

  @Test
  void saveFloor_restart_keepsTheFloorAndLeavesNoVoteInItsTerm() throws IOException {
    runProcess((votes, record) -> votes.saveFloor(5, new EntryId(4, 20), 2));

    runProcess(
        (votes, record) -> {
          assertThat(votes.getTerm()).isEqualTo(5);
          assertThat(votes.getVotedFor()).isEqualTo(Members.toPeer(2));
          assertThat(votes.getFloor()).isEqualTo(new EntryId(4, 20));
          assertThat(votes.findRecoveryCause()).hasValue("its previous recovery is unfinished");
        });
  }

  @Test
  void setVotedFor_afterANewTerm_needsNoWriteAndLeavesNoVoteAfterARestart() throws IOException {
    Path file = directory.resolve("vote");
    runProcess(
        (votes, record) -> {
          votes.setTermAndVotedFor(5, PeerId.emptyPeer());
          byte[] content = Files.readAllBytes(file);
          assertThat(votes.setVotedFor(Members.toPeer(1))).isTrue();
          assertThat(file).hasBinaryContent(content);
        });

    runProcess(
        (votes, record) -> {
          assertThat(votes.getTerm()).isEqualTo(5);
          assertThat(votes.getVotedFor().isEmpty()).isFalse();
          assertThat(votes.getVotedFor()).isNotEqualTo(Members.toPeer(1));
          assertThat(votes.findRecoveryCause()).isEmpty();
        });
  }

  private void runProcess(IOBiConsumer<VoteStore, RecoveryRecord> action) throws IOException {
    FailureHandler failureHandler =
        cause -> {
          throw new AssertionError(cause);
        };
    try (RecoveryRecord record =
            new RecoveryRecord(directory.resolve("record"), TAIL, EntryId.NONE);
        VoteStore votes =
            new VoteStore(directory.resolve("vote"), record, Disk.SYSTEM, failureHandler)) {
      action.accept(votes, record);
    }
  }
}
