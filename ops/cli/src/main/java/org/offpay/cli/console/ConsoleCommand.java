package org.offpay.cli.console;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.cli.common.ClusterOption;
import org.offpay.console.ConsoleServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code offpay console}. */
@Command(
    name = "console",
    description = "Serve a read-only web console on this machine until Ctrl-C.")
public final class ConsoleCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterOption cluster;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port on 127.0.0.1 (default: a free one).")
  private int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterAdmin admin = cluster.connectAdmin();
        ConsoleServer server = ConsoleServer.start(admin, port)) {
      command
          .commandLine()
          .getErr()
          .println("This link shows every wallet to whoever has it. Press Ctrl-C to stop.");
      command.commandLine().getOut().println(server.getLink());
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }
}
