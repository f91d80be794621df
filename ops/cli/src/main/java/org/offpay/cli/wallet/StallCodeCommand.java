package org.offpay.cli.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.Radio;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "stall-code",
    description = "Print the permanent code by which 'buy' finds this wallet's 'sell'.")
final class StallCodeCommand extends WalletSubcommand {
  @Parameters(arity = "0..1", paramLabel = "AMOUNT", description = "A price to put in the code.")
  private @Nullable String amount;

  @Mixin private QrOption qr;

  @Override
  void runCommand(WalletDirectory directory) {
    Wallet wallet = directory.openWallet();
    StallCode code = Radio.createStallCode(wallet);
    String message =
        PeerText.formatMessage(
            amount == null ? code : code.withAmount(wallet.getCurrency().parseAmount(amount)));
    record Result(String message) {}
    output.printResult(new Result(message), qr.renderMessage(message));
  }
}
