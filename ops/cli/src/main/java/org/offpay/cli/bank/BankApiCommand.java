package org.offpay.cli.bank;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.PolicyReader;
import org.offpay.api.Validation;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.cli.common.ClusterOption;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that runs against the bank listener of a cluster. */
public abstract class BankApiCommand implements Callable<Integer> {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  @Spec private CommandSpec command;
  @Mixin private ClusterOption cluster;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Recorded with your name for each change. Wallets see neither.")
  private @Nullable String reason;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Validation.checkFreeText("--reason", reason);
    GatewayClients gateways = GatewayClients.load(cluster.getConfigFile());
    try (ApiClient client = gateways.createBankClient().withRetryTimeout(RETRY_TIMEOUT)) {
      runCommand(new BankSession(gateways, client, readPolicy(gateways, client), reason));
    }
    return 0;
  }

  protected abstract void runCommand(BankSession bank) throws IOException, InterruptedException;

  /** Writes and flushes {@code text}, and fails if it may be lost, as in a closed pipe. */
  final void writeOutput(String text) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    output.print(text);
    // System.out hides its errors from a writer that wraps it.
    if (output.checkError() || System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }

  /** Prints a line on standard error, apart from the command's result. */
  protected final void printNotice(String line) {
    command.commandLine().getErr().println(line);
  }

  private VersionedPolicy readPolicy(GatewayClients gateways, ApiClient client) throws IOException {
    Optional<VersionedPolicy> policy = PolicyReader.readCommitted(gateways);
    if (policy.isEmpty()) {
      policy = PolicyReader.readNewestCached(gateways);
      policy.ifPresent(
          cached ->
              printNotice(
                  "Shard 0 is unavailable; using the gateways' copy of policy version "
                      + cached.version()
                      + "."));
    }
    return policy.isPresent() ? policy.get() : client.execute(BankCalls.getPolicy());
  }

  protected final Path getConfigFile() {
    return cluster.getConfigFile();
  }
}
