package org.offpay.cli.demo;

import java.io.IOException;
import java.time.Duration;
import org.offpay.admin.GatewayClients;
import org.offpay.api.snapshot.AuditResult;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.console.ConsoleServer;
import org.offpay.localcluster.LocalCluster;

/** Serves the operator's console until the process exits. */
final class DemoConsole {
  private DemoConsole() {}

  static void printLink(LocalCluster cluster, DemoPrinter printer) throws IOException {
    try (ApiClient bankApi =
        GatewayClients.load(cluster.getDirectory().configFile())
            .createBankClient()
            .withRetryTimeout(Duration.ofSeconds(30))) {
      Snapshot snapshot = bankApi.execute(BankCalls.takeSnapshot());
      bankApi.execute(
          BankCalls.recordAudit(
              AuditResult.of(AuditResult.Scope.TOTALS, snapshot, snapshot.balanced() ? 0 : 1)));
    }
    printer.printStep("Watch the bank in the operator's console");
    printer.printLine("Console:  %s", ConsoleServer.start(cluster.getAdmin(), 0).getLink());
  }
}
