package org.offpay.cli.wallet;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.offpay.cli.common.TextTable;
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
  void runCommand(WalletDirectory directory) throws IOException {
    Protocol.requirePositive("--limit", limit);
    Wallet wallet = directory.openWallet();
    WalletText text = new WalletText(wallet.getCurrency());
    long nowMillis = wallet.getSummary().timeMillis();
    TextTable table = WalletText.createPaymentTable();
    PagePrinter printer = createPagePrinter();
    printer.printJson(JsonGenerator::writeStartArray);
    List<PaymentRecord> page =
        pendingOnly
            ? wallet.listPendingPayments().stream().limit(limit).toList()
            : wallet.listPayments(Long.MAX_VALUE, Math.min(limit, PagePrinter.PAGE_SIZE));
    for (int remainingCount = limit; ; ) {
      printer.printPage(PaymentOutput.ofAll(page), text.addPaymentRows(table, page, nowMillis));
      remainingCount -= page.size();
      if (pendingOnly || page.isEmpty() || remainingCount == 0) {
        break;
      }
      long maxNumber = page.get(page.size() - 1).number() - 1;
      page = wallet.listPayments(maxNumber, Math.min(remainingCount, PagePrinter.PAGE_SIZE));
    }
    printer.printJson(JsonGenerator::writeEndArray);
    printer.finishOutput();
  }
}
