package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.api.history.EventType;
import org.offpay.client.BankCalls;
import org.offpay.cluster.tls.Role;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Each member of staff runs {@code offpay} with her own credentials alone. */
class StaffRolesTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @TempDir private Path homes;

  @Test
  void runCommand_eachRole_doesOnlyItsOwnWorkUnderItsOwnName() throws IOException {
    for (Role role : List.of(Role.SUPPORT, Role.FUNDING, Role.FRAUD, Role.INFRASTRUCTURE)) {
      test.createClientDirectory("ada." + role, role, homes.resolve(role.toString()));
    }

    runAs(Role.SUPPORT, "bank", "register", "customer").requireSuccess();
    runAs(
            Role.FUNDING,
            "bank",
            "deposit",
            "customer",
            "5",
            "--reference=cash",
            "--reason=Zweigstelle Süd & 5% +1")
        .requireSuccess();
    runAs(Role.SUPPORT, "bank", "replace-key", "customer", "--reason=phone lost").requireSuccess();
    runAs(Role.FRAUD, "bank", "freeze", "customer", "--reason=case 9").requireSuccess();
    runAs(Role.INFRASTRUCTURE, "status").requireSuccess();
    runAs(Role.INFRASTRUCTURE, "topology", "rebalance").requireSuccess();
    runAs(Role.INFRASTRUCTURE, "backup", "create", homes.resolve("backup").toString())
        .requireSuccess();

    for (Role role : List.of(Role.SUPPORT, Role.FRAUD, Role.INFRASTRUCTURE)) {
      assertThat(
              runAs(role, "bank", "deposit", "customer", "9", "--reference=gift").requireFailure())
          .contains("may not call");
    }
    assertThat(runAs(Role.SUPPORT, "bank", "activate", "customer").requireFailure())
        .contains("may not call");
    assertThat(
            runAs(Role.FUNDING, "backup", "create", homes.resolve("leak").toString())
                .requireFailure())
        .contains("may not");
    assertThat(
            runAs(Role.FRAUD, "bank", "activate", "customer", "--reason=" + "x".repeat(141))
                .requireFailure())
        .contains("--reason");
    assertThat(test.getBank().getBankApi().execute(BankCalls.readFeed(null, null, 100)).events())
        .extracting("type", "instruction.actor", "instruction.reason")
        .containsExactly(
            tuple(EventType.REGISTRATION, "ada.support", null),
            tuple(EventType.DEPOSIT, "ada.funding", "Zweigstelle Süd & 5% +1"),
            tuple(EventType.KEY_CHANGE, "ada.support", "phone lost"),
            tuple(EventType.STATUS_CHANGE, "ada.fraud", "case 9"));
    assertThat(runAs(Role.SUPPORT, "bank", "history", "customer").requireSuccess())
        .containsPattern("status_change +frozen +ada.fraud +case 9");
  }

  @Test
  void changeFeed_infrastructureRole_isAllowedOnlyOnAddedShard() throws IOException {
    Path home = homes.resolve(Role.INFRASTRUCTURE.toString());
    test.createClientDirectory("ada", Role.INFRASTRUCTURE, home);
    FileUtils.copyDirectory(
        test.getCluster().getDirectory().getOfflineDirectory().toFile(),
        home.resolve("offline").toFile());
    LedgerClient operator = test.getCluster().getAdmin().getLedger();
    operator.callShard(0, new SetFeedCursor("core", 0)).join();
    operator.callShard(0, new SetAccountEvents(false)).join();

    runAs(Role.INFRASTRUCTURE, "topology", "add-shards", "--total=2").requireSuccess();

    test.getCluster().getAdmin().fetchTopology();
    assertThat(operator.callShard(1, new CheckAccountEvents()).join()).isFalse();
    assertThat(operator.callShard(1, new ListFeedConsumers()).join().cursors()).hasSize(1);
    try (ClusterAdmin admin = ClusterAdmin.connect(ClusterDirectory.of(home))) {
      for (int shard : List.of(0, 1)) {
        for (ShardRequest<?> request :
            List.of(new SetFeedCursor("other", 0), new SetAccountEvents(false))) {
          assertThatThrownBy(admin.getLedger().callShard(shard, request)::join)
              .hasMessageContaining("may not send");
        }
      }
    }
  }

  private CommandResult runAs(Role role, String... words) {
    return CommandResult.runInProcess(
        Stream.concat(Stream.of(words), Stream.of("--cluster=" + homes.resolve(role.toString())))
            .toArray(String[]::new));
  }
}
