package org.offpay.cli.wallet;

import java.util.List;
import org.offpay.protocol.Protocol;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List this phone's payments, newest first. Works offline.")
final class ListCommand extends WalletSubcommand {
  @Option(
      names = "--pending",
      description = "List only those that await a verdict, by upload deadline.")
  private boolean pendingOnly;

  @Option(names = "--limit", paramLabel = "COUNT", description = "List at most COUNT.")
  private int limit = Integer.MAX_VALUE;

  @Override
  void runCommand(WalletDirectory directory) {
    Protocol.requirePositive("--limit", limit);
    Wallet wallet = directory.openWallet();
    List<PaymentRecord> records =
        pendingOnly
            ? wallet.listPendingPayments().stream().limit(limit).toList()
            : wallet.listPayments(Long.MAX_VALUE, limit);
    output.printResult(
        PaymentOutput.ofAll(records),
        new WalletText(wallet.getCurrency())
            .formatPayments(records, wallet.getSummary().timeMillis()));
  }
}
