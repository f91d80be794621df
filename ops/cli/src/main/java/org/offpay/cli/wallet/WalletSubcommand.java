package org.offpay.cli.wallet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.offpay.cli.common.OutputOption;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command on the wallet in {@code --directory}. */
abstract class WalletSubcommand implements Callable<Integer> {
  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIR",
      defaultValue = "${env:OFFPAY_WALLET:-offpay-wallet}",
      description =
          "The wallet's directory (default: the OFFPAY_WALLET variable, or ./offpay-wallet).")
  private Path path;

  @Mixin OutputOption output;
  @Spec private CommandSpec command;

  @Override
  public final Integer call() throws IOException {
    try (WalletDirectory directory = openDirectory(path)) {
      runCommand(directory);
    }
    return ExitCode.OK;
  }

  WalletDirectory openDirectory(Path directoryPath) throws IOException {
    return WalletDirectory.open(directoryPath);
  }

  abstract void runCommand(WalletDirectory directory) throws IOException;

  static PaymentRequest getOrderRequest(Wallet wallet, String orderReference) {
    return wallet
        .findOrderRequest(orderReference)
        .orElseThrow(
            () -> new IllegalArgumentException("order '" + orderReference + "' has no request"));
  }

  /** Throws if the user has not received the result, and may therefore repeat the command. */
  final void requireWrittenOutput() {
    if (command.commandLine().getOut().checkError() || System.out.checkError()) {
      throw new UncheckedIOException(
          new IOException("cannot write to standard output; repeat the command for its result"));
    }
  }

  final PagePrinter createPagePrinter() throws IOException {
    return new PagePrinter(command.commandLine().getOut(), output.isJson());
  }

  /** Prints to standard error, which keeps standard output fit for a pipe. */
  final void printNotice(String text) {
    command.commandLine().getErr().println(text);
    command.commandLine().getErr().flush();
  }
}
