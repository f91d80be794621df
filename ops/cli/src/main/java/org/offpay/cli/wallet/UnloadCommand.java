package org.offpay.cli.wallet;

import java.io.IOException;
import java.util.List;
import org.offpay.api.Currency;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;

@Command(
    name = "unload",
    description = "Return the unspent money on this phone to the balance, and end 'keep'.")
final class UnloadCommand extends WalletSubcommand {
  record Result(long unloadedAmount, long remainingAmount, List<PaymentOutput> payments) {}

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    List<PaymentRecord> unloads = directory.connectWallet().unloadAllowances();
    Wallet wallet = directory.openWallet();
    Currency currency = wallet.getCurrency();
    List<PaymentRecord> failures =
        unloads.stream().filter(record -> record.state() != PaymentState.SETTLED).toList();
    Result result =
        new Result(
            sumAmounts(unloads) - sumAmounts(failures),
            wallet.getSummary().allowances().stream()
                .mapToLong(AllowanceRecord::getRemainingAmount)
                .sum(),
            PaymentOutput.ofAll(unloads));
    output.printResult(result, "Unloaded " + currency.formatAmount(result.unloadedAmount()) + ".");
    if (!failures.isEmpty()) {
      throw new IllegalArgumentException(
          new WalletText(currency).describePayments(failures).strip());
    }
    if (result.remainingAmount() > 0) {
      throw new IllegalArgumentException(
          currency.formatAmount(result.remainingAmount())
              + " cannot be unloaded: it was loaded on another phone, by an earlier release or before"
              + " this directory was restored. 'balance' shows when it returns.");
    }
  }

  private static long sumAmounts(List<PaymentRecord> records) {
    return records.stream().mapToLong(record -> record.getPayment().amount()).sum();
  }
}
