package org.offpay.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cluster.config.FileNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code offpay monitoring}. It only writes files, so it also works while the cluster is down. */
@Command(name = "monitoring", description = "Rotate the tokens of the monitoring ports.")
public final class MonitoringCommand {
  @Spec private CommandSpec command;

  @Command(name = "rotate-tokens", description = "Write new tokens. The old ones stay valid.")
  void rotateTokens(@Mixin ClusterOption cluster) throws IOException {
    MonitoringTokens tokens = new MonitoringTokens(cluster.getDirectory());
    tokens.rotateTokens();
    printCopyInstruction(tokens);
    getOutput()
        .println(
            "Then give the file 'metrics' to Prometheus and operators, and 'probe' to health checks.");
    getOutput()
        .println("If there were earlier tokens, finish with 'offpay monitoring retire-tokens'.");
  }

  @Command(name = "retire-tokens", description = "Accept only the newest tokens.")
  void retireTokens(@Mixin ClusterOption cluster) throws IOException {
    MonitoringTokens tokens = new MonitoringTokens(cluster.getDirectory());
    tokens.retireOldTokens();
    printCopyInstruction(tokens);
  }

  private void printCopyInstruction(MonitoringTokens tokens) {
    Path accessFile = tokens.getDirectory().resolve(FileNames.MONITORING_ACCESS);
    getOutput().println("Copy " + accessFile + " to the directory of each server on another host.");
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
