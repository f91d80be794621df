package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.history.EventType;
import org.offpay.client.BankCalls;
import org.offpay.cluster.tls.Role;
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

  private CommandResult runAs(Role role, String... words) {
    return CommandResult.runInProcess(
        Stream.concat(Stream.of(words), Stream.of("--cluster=" + homes.resolve(role.toString())))
            .toArray(String[]::new));
  }
}
