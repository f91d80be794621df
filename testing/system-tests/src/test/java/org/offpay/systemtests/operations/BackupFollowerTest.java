package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.io.FileIo;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;

class BackupFollowerTest {
  /** Three times the log that a node writes between two snapshots. */
  private static final int FILLER_MIB = 400;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @TempDir private Path root;

  @Test
  void follow_stoppedWhileTheLogIsCompacted_takesANewBaseAndRestoresToEitherSideOfTheGap()
      throws Exception {
    Path backup = root.resolve("backup");
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.createWallet(0);
    SamplePayment first = payer.createPayment(0, payee, 1);
    Verdict receipt;
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), backup)) {
      follower.waitUntilSaved();
      receipt = test.settlePayment(first);
      assertThat(test.tryCommand("backup", "follow", backup.toString()).requireFailure())
          .contains("another follower is writing");
      assertThat(
              CommandResult.runOffpay(
                      "backup",
                      "restore",
                      backup.toString(),
                      "--offline-keys=" + test.getCluster().getDirectory().getOfflineDirectory(),
                      "--directory=" + root.resolve("early"),
                      "--nodes=127.0.0.1",
                      "--gateways=127.0.0.1")
                  .requireFailure())
          .contains("the old cluster is running");
      test.settlePayment(payer.createPayment(1, payee, 20));
      follower.waitUntilSaved();
    }

    writeFillerEntries();
    Path nodeData = test.getCluster().getDataDirectory(ServerId.ofNode(0));
    TestCluster.waitUntilAsserted(
        () -> assertThat(PathUtils.sizeOfDirectory(nodeData) >> 20).isLessThan(FILLER_MIB - 50));
    test.settlePayment(payer.createPayment(2, payee, 300));
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), backup)) {
      follower.waitUntilSaved();
      test.settlePayment(payer.createPayment(3, payee, 4_000));
      follower.waitUntilSaved();
      assertThat(follower.readOutput()).containsOnlyOnce("downloading a new base");
      assertThat(verifyEscrow(backup)).isEqualTo(TestCluster.ESCROW_AMOUNT - 4_321);
    }

    String until = "--until=" + Instant.ofEpochMilli(receipt.decidedAtMillis());
    try (LocalCluster restored =
            LocalCluster.start(
                new LocalClusterOptions(1, 1), Restores.of(backup, test.getCluster(), until));
        SampleBank bank = new SampleBank(restored.getDirectory())) {
      assertThat(bank.readBalance(payee).balance()).isOne();
      assertThat(bank.uploadUntilDecided(0, List.of(first.packet()))).containsExactly(receipt);
      assertThat(
              CommandResult.runWithOption(
                      "--cluster=" + restored.getDirectory().getPath(),
                      "backup",
                      "follow",
                      backup.toString())
                  .requireFailure())
          .contains("use a new directory");
    }
    assertVerifyFailsWithoutTheBaseAfterTheGap(backup);
    assertDamagedLogIsReportedUntilItsBaseIsDeleted(backup);
  }

  private void assertVerifyFailsWithoutTheBaseAfterTheGap(Path backup) throws IOException {
    BackupDirectory directory = new BackupDirectory(backup);
    Path base = directory.listBases().get(1).directory();
    long firstRunEndMillis = directory.listBases().get(1).getTimeMillis();
    try (FollowerProcess follower = new FollowerProcess(test.getCluster(), backup)) {
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(follower.readSavedUntilMillis()).isGreaterThan(firstRunEndMillis + 5_000));
    }
    Path moved = Files.move(base, root.resolve("moved-base"));
    assertThat(CommandResult.runOffpay("backup", "verify", backup.toString()).requireFailure())
        .contains("the log does not reach", "usable only with --until");
    Files.move(moved, base);
  }

  private void assertDamagedLogIsReportedUntilItsBaseIsDeleted(Path backup) throws IOException {
    Path segment = FileIo.listDirectory(new BackupDirectory(backup).getLogDirectory(0)).get(0);
    byte[] content = Files.readAllBytes(segment);
    content[content.length - 1] ^= 1;
    Files.write(segment, content);
    assertThat(CommandResult.runOffpay("backup", "verify", backup.toString()).requireFailure())
        .contains(segment + " is corrupt");

    try (FollowerProcess follower =
        new FollowerProcess(test.getCluster(), backup, "--base-interval=1s", "--keep-bases=1")) {
      TestCluster.waitUntilAsserted(() -> assertThat(segment).doesNotExist());
      follower.waitUntilSaved();
    }
    assertThat(verifyEscrow(backup)).isEqualTo(TestCluster.ESCROW_AMOUNT - 4_321);
  }

  private void writeFillerEntries() {
    for (int version = 0; version < FILLER_MIB; version++) {
      PutDocument filler = new PutDocument("filler", version, new byte[1 << 20]);
      test.getCluster()
          .getAdmin()
          .getLedger()
          .callShard(0, filler, TestCluster.TIMEOUT.toMillis())
          .join();
    }
  }

  private static long verifyEscrow(Path backup) throws IOException {
    String json =
        CommandResult.runOffpay("backup", "verify", backup.toString(), "--json").requireSuccess();
    return new ObjectMapper().readTree(json).at("/totals/escrow_total").asLong();
  }
}
