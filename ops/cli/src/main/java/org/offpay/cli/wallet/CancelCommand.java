package org.offpay.cli.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.RequestId;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "cancel", description = "Cancel an unpaid sale. Any payment for it is refunded.")
final class CancelCommand extends WalletSubcommand {
  @Option(names = "--order", paramLabel = "REFERENCE", description = "Default: the latest request.")
  private @Nullable String orderReference;

  record Result(String requestId) {}

  @Override
  void runCommand(WalletDirectory directory) {
    Wallet wallet = directory.openWallet();
    RequestId requestId =
        orderReference != null
            ? getOrderRequest(wallet, orderReference).terms().requestId()
            : wallet
                .findOpenRequestId()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "no sale is open; 'refund' returns a paid one"));
    wallet.cancelRequest(requestId);
    output.printResult(new Result(requestId.toString()), "The sale is cancelled.");
  }
}
