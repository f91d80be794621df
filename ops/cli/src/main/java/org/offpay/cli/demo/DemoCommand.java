package org.offpay.cli.demo;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code offpay demo}. It exits with 1 if any result differs from what is promised. */
@Command(
    name = "demo",
    description = "Pay offline, upload every payment many times, kill a leader, and audit.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int GATEWAY_COUNT = 2;

  @Spec private CommandSpec command;

  @Option(names = "--keep-running", description = "Keep the cluster running until Ctrl-C.")
  private boolean keepRunning;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    DemoPrinter printer = new DemoPrinter(command.commandLine());
    printer.printStep("Start a bank");
    printer.printLine(
        "%d nodes and %d gateways as separate processes, with 3 replicas, fsync and mutual TLS.",
        NODE_COUNT, GATEWAY_COUNT);
    try (LocalCluster cluster =
            LocalCluster.start(new LocalClusterOptions(NODE_COUNT, GATEWAY_COUNT));
        SampleBank bank = new SampleBank(cluster.getDirectory())) {
      new DemoScenario(cluster, bank, printer).runSteps();
      if (keepRunning) {
        DemoWebWallets.printLinks(cluster, bank, printer);
        printEntryPoints(cluster, printer);
        Thread.currentThread().join();
      }
    }
    printer.printConclusion(
        "The cluster is deleted. To explore one, run: bin/offpay demo --keep-running");
    return ExitCode.OK;
  }

  private static void printEntryPoints(LocalCluster cluster, DemoPrinter printer)
      throws IOException {
    DemoConsole.printLink(cluster, printer);
    printer.printStep("Explore, in another terminal");
    printer.printLine("export OFFPAY_CLUSTER=%s", cluster.getDirectory().getPath());
    printer.printLine("bin/offpay status");
    printer.printLine("bin/offpay audit --full");
    printer.printConclusion("Press Ctrl-C to stop and delete the cluster.");
  }
}
