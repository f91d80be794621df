package org.offpay.cli.bank;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.cli.bank.csv.Column;
import org.offpay.cli.bank.csv.CsvRow;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Rows that each register a wallet and deposit its opening balance. */
record WalletImportFormat(BankSession bank, LedgerLookups lookups)
    implements ImportFormat<WalletImportFormat.NewWallet> {
  private static final String OPENING_BALANCE_REFERENCE = "opening-balance";
  private static final Column REFERENCE =
      Column.required("external_reference", "reference", "wallet_reference");
  private static final Column NAME = Column.optional("display_name", "name");
  private static final Column OPENING_BALANCE = Column.optional("opening_balance");

  record NewWallet(Registration registration, long openingBalance) {}

  @Override
  public List<Column> getColumns() {
    return List.of(REFERENCE, NAME, OPENING_BALANCE);
  }

  @Override
  public Column getAmountColumn() {
    return OPENING_BALANCE;
  }

  @Override
  public NewWallet parseRow(CsvRow row, long amount) {
    return new NewWallet(
        new Registration(row.getIdentifier(REFERENCE), row.getCell(NAME), null), amount);
  }

  @Override
  public String describeKey(NewWallet row) {
    return "wallet '" + row.registration().externalReference() + "'";
  }

  @Override
  public List<RowOutcome> importRows(List<NewWallet> rows) throws IOException {
    List<BatchItem<RegisteredWallet>> wallets =
        bank.executeBatch(
            BankCalls.registerWallets(rows.stream().map(NewWallet::registration).toList()));
    List<RowOutcome> plan =
        LedgerLookups.awaitOutcomes(
            IntStream.range(0, rows.size())
                .mapToObj(index -> planOpeningBalance(rows.get(index), wallets.get(index)))
                .toList());
    return DepositImportFormat.makePlannedDeposits(
        bank,
        plan,
        index ->
            TransactionRequest.of(
                wallets.get(index).requireResult().wallet(),
                rows.get(index).openingBalance(),
                OPENING_BALANCE_REFERENCE));
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<NewWallet> rows) {
    return LedgerLookups.awaitOutcomes(
        rows.stream().map(row -> lookups.submitPrediction(() -> predictOutcome(row))).toList());
  }

  private CompletableFuture<RowOutcome> planOpeningBalance(
      NewWallet row, BatchItem<RegisteredWallet> answer) {
    RegisteredWallet wallet = answer.result();
    if (wallet == null) {
      return CompletableFuture.completedFuture(new RowOutcome(false, 0, answer.problem()));
    }
    return wallet.repeated()
        ? lookups.submitPrediction(() -> predictForExistingWallet(row, wallet.wallet()))
        : CompletableFuture.completedFuture(new RowOutcome(true, row.openingBalance(), null));
  }

  private RowOutcome predictOutcome(NewWallet row) throws IOException {
    WalletDetails wallet = lookups.findWallet(row.registration().externalReference()).orElse(null);
    if (wallet == null) {
      return new RowOutcome(true, row.openingBalance(), null);
    }
    boolean wasRegisteredWithKey = wallet.keyVersion() == 0 && wallet.publicKey() != null;
    if (wasRegisteredWithKey || !wallet.displayName().equals(row.registration().displayName())) {
      return RowOutcome.ofRefusal(
          ErrorCode.REFERENCE_CONFLICT,
          describeKey(row) + " is registered with another name or key");
    }
    return predictForExistingWallet(row, wallet.wallet());
  }

  /**
   * An interrupted import leaves wallets without their opening balance. In a wallet that has been
   * used, however, the amount is likely to be money that the ledger already holds.
   */
  private RowOutcome predictForExistingWallet(NewWallet row, WalletId wallet) throws IOException {
    if (row.openingBalance() == 0) {
      return RowOutcome.UNCHANGED;
    }
    RowOutcome outcome =
        lookups.predictDeposit(wallet, row.openingBalance(), OPENING_BALANCE_REFERENCE);
    if (outcome.newDepositAmount() > 0 && hasHeldMoney(wallet)) {
      return RowOutcome.ofRefusal(
          ErrorCode.REFERENCE_CONFLICT,
          describeKey(row)
              + " is already in use and cannot get an opening_balance; to add money, use import-deposits");
    }
    return outcome;
  }

  private boolean hasHeldMoney(WalletId wallet) throws IOException {
    Balance funds = bank.executeBatch(BankCalls.getWallet(wallet, Consistency.STRONG)).funds();
    return funds.balance() > 0
        || funds.escrow() > 0
        || !bank.executeBatch(BankCalls.getStatement(wallet, null, null, 1)).entries().isEmpty();
  }
}
