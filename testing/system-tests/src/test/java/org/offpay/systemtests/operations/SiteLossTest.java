package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.FollowerProcess;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;

/** A restore from the follower's host alone. */
class SiteLossTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @TempDir private Path root;

  @Test
  void restore_pendingPaymentAndOldOperatorCaches_settlesItAndReportsTheNewCluster()
      throws IOException {
    SampleWallet payee = test.createWallet(0);
    SamplePayment payment = test.createPayer(0).createPayment(0, payee, 100);
    test.runCommand("topology", "add-shards", "--total=4");
    LocalCluster old = test.getCluster();
    BackupDirectory backup = new BackupDirectory(root.resolve("backup"));
    ApiClient api = GatewayClients.load(old.getDirectory().configFile()).createPublicClient();
    try (FollowerProcess follower = new FollowerProcess(old, backup.path())) {
      follower.waitUntilSaved();
      old.killServer(ServerId.ofNode(0));
      old.killServer(ServerId.ofNode(1));
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(api.execute(PublicCalls.uploadPackets(List.of(payment.packet()))))
                  .containsExactly(UploadResult.Undecided.PENDING));
      TestCluster.waitUntilAsserted(
          () -> assertThat(backup.getPacketCopyDirectory()).isDirectoryContaining("glob:**.copy"));
    }
    old.killServer(ServerId.ofNode(2));
    old.killServer(ServerId.ofGateway(0));

    try (LocalCluster restored =
            LocalCluster.start(new LocalClusterOptions(1, 1), Restores.of(backup.path(), old));
        SampleBank bank = new SampleBank(restored.getDirectory())) {
      TestCluster.waitUntilAsserted(
          () -> assertThat(bank.readBalance(payee).balance()).isEqualTo(100));

      ClusterDirectory host = ClusterDirectory.of(root.resolve("host"));
      copyOperatorFiles(old.getDirectory(), host);
      copyOperatorFiles(restored.getDirectory(), host);
      CommandResult.runOffpay("status", "--wait=30", "--cluster=" + host.getPath())
          .requireSuccess();
    }
  }

  private static void copyOperatorFiles(ClusterDirectory source, ClusterDirectory target)
      throws IOException {
    for (String name : List.of("operator", "monitoring-tokens")) {
      FileUtils.copyDirectory(
          source.getPath().resolve(name).toFile(), target.getPath().resolve(name).toFile());
    }
    FileUtils.copyFile(source.configFile().toFile(), target.configFile().toFile());
  }
}
