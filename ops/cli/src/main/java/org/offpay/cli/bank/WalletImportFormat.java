package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.ReferenceSpellings.Match;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Rows that each register a wallet and deposit its opening balance. */
record WalletImportFormat(BankSession bank) implements ImportFormat<WalletImportFormat.NewWallet> {
  static final String OPENING_BALANCE_REFERENCE = "opening-balance";
  private static final Column REFERENCE =
      Column.required("external_reference", "reference", "wallet_reference");
  private static final Column NAME = Column.optional("display_name", "name");
  private static final Column OPENING_BALANCE = Column.optional("opening_balance");
  private static final Column FORMER_WALLET = Column.optional("former_wallet");

  record NewWallet(Registration registration, long openingBalance) {}

  private interface RowHandler {
    List<RowOutcome> handleRows(List<NewWallet> rows) throws IOException;
  }

  @Override
  public List<Column> getColumns() {
    return List.of(REFERENCE, NAME, OPENING_BALANCE, FORMER_WALLET);
  }

  /** Returns null for an empty {@code text}, and the id 0 for {@code new}. */
  static @Nullable WalletId parseFormerWallet(String text) {
    if (text.isEmpty()) {
      return null;
    }
    return text.equalsIgnoreCase("new") ? new WalletId(0) : WalletId.parse(text);
  }

  @Override
  public Column getReferenceColumn() {
    return REFERENCE;
  }

  @Override
  public Column getAmountColumn() {
    return OPENING_BALANCE;
  }

  @Override
  public NewWallet parseRow(CsvRow row, long amount) {
    return new NewWallet(
        new Registration(
            row.getIdentifier(REFERENCE),
            row.getCell(NAME),
            null,
            parseFormerWallet(row.getCell(FORMER_WALLET))),
        amount);
  }

  @Override
  public String describeKey(NewWallet row) {
    return "wallet '" + row.registration().externalReference() + "'";
  }

  @Override
  public List<RowOutcome> importRows(List<NewWallet> rows) throws IOException {
    return resolveSpellings(rows, this::importResolvedRows);
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<NewWallet> rows) throws IOException {
    return resolveSpellings(rows, this::predictResolvedRows);
  }

  /**
   * A wallet's id depends on its reference's bytes, and a lost wallet may have either {@linkplain
   * ReferenceSpellings spelling}. Only its former id tells which.
   */
  private List<RowOutcome> resolveSpellings(List<NewWallet> rows, RowHandler handler)
      throws IOException {
    if (rows.stream().allMatch(row -> findNormalForm(row).isEmpty())) {
      return handler.handleRows(rows);
    }
    List<Match> matches = lookUpWallets(rows);
    boolean isRecovering = ReferenceSpellings.hasLostSpelling(bank, matches);
    List<NewWallet> resolvedRows = new ArrayList<>();
    Map<Integer, RowOutcome> refusals = new TreeMap<>();
    for (int index = 0; index < rows.size(); index++) {
      NewWallet row = rows.get(index);
      NewWallet normalized =
          matches.get(index).found().result() == null ? findNormalForm(row).orElse(null) : null;
      WalletId formerWallet = row.registration().formerWallet();
      if (normalized != null && formerWallet == null && isRecovering) {
        refusals.put(
            index,
            RowOutcome.ofRefusal(
                ErrorCode.INVALID_REQUEST,
                describeKey(row)
                    + " is not in Unicode NFC, so a lost wallet may have either of two ids: add former_wallet, which is 'new' for a new wallet"));
      } else {
        boolean wasNormalized =
            normalized != null
                && formerWallet != null
                && formerWallet.value() != 0
                && predictRefusals(List.of(normalized.registration())).isEmpty();
        resolvedRows.add(wasNormalized ? requireNonNull(normalized) : row);
      }
    }
    List<RowOutcome> outcomes =
        new ArrayList<>(resolvedRows.isEmpty() ? List.of() : handler.handleRows(resolvedRows));
    refusals.forEach(outcomes::add);
    return outcomes;
  }

  private static Optional<NewWallet> findNormalForm(NewWallet row) {
    Registration original = row.registration();
    return ReferenceSpellings.findNormalForm(original.externalReference())
        .map(
            reference ->
                new NewWallet(
                    new Registration(
                        reference, original.displayName(), null, original.formerWallet()),
                    row.openingBalance()));
  }

  private List<RowOutcome> importResolvedRows(List<NewWallet> rows) throws IOException {
    List<Match> matches = lookUpWallets(rows);
    List<Registration> registrations = createRegistrations(rows, matches);
    listOpeningBalances(rows, matches, registrations);
    List<BatchItem<RegisteredWallet>> wallets =
        bank.executeBatch(BankCalls.registerWallets(registrations));
    List<RowOutcome> plan = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      BatchItem<LookupResult> lookup = matches.get(index).found();
      if (wallets.get(index).result() == null) {
        plan.add(new RowOutcome(false, 0, wallets.get(index).problem()));
      } else {
        plan.add(
            lookup.result() == null
                ? planNewWallet(rows.get(index))
                : planExistingWallet(rows.get(index), lookup));
      }
    }
    return DepositImportFormat.makePlannedDeposits(
        bank,
        plan,
        index ->
            TransactionRequest.of(
                wallets.get(index).requireResult().wallet(),
                rows.get(index).openingBalance(),
                OPENING_BALANCE_REFERENCE));
  }

  private List<RowOutcome> predictResolvedRows(List<NewWallet> rows) throws IOException {
    List<Match> matches = lookUpWallets(rows);
    // Only a restore or a former_wallet causes refusals that the matches do not show.
    boolean needsCheck =
        rows.stream().anyMatch(row -> row.registration().formerWallet() != null)
            || (matches.stream().anyMatch(match -> match.found().result() == null)
                && RecoveryItems.isRecovering(bank));
    Map<Integer, Problem> refusals =
        needsCheck ? predictRefusals(createRegistrations(rows, matches)) : Map.of();
    return IntStream.range(0, rows.size())
        .mapToObj(
            index ->
                refusals.containsKey(index)
                    ? new RowOutcome(false, 0, refusals.get(index))
                    : predictOutcome(rows.get(index), matches.get(index).found()))
        .toList();
  }

  private static List<Registration> createRegistrations(List<NewWallet> rows, List<Match> matches) {
    return IntStream.range(0, rows.size())
        .mapToObj(
            index ->
                new Registration(
                    matches.get(index).references().walletReference(),
                    rows.get(index).registration().displayName(),
                    null,
                    rows.get(index).registration().formerWallet()))
        .toList();
  }

  /** Returns the refusals that {@code registrations} would get, by index. */
  private Map<Integer, Problem> predictRefusals(List<Registration> registrations)
      throws IOException {
    List<BatchItem<LookupResult>> answers =
        bank.executeBatch(
            BankCalls.lookUpBatch(
                registrations.stream()
                    .map(row -> new Lookup(row.externalReference(), OPENING_BALANCE_REFERENCE, row))
                    .toList()));
    Map<Integer, Problem> refusals = new HashMap<>();
    for (int index = 0; index < answers.size(); index++) {
      Problem problem = answers.get(index).problem();
      if (problem != null && !problem.code().equals(ErrorCode.NOT_FOUND.getWireName())) {
        refusals.put(index, problem);
      }
    }
    return refusals;
  }

  /**
   * In a recovery period, sends the opening balances of unregistered wallets first, which lists
   * them as open writes. Otherwise an interruption would leave a wallet whose repeated payments
   * make it look used. A row that will be refused must leave no such write.
   */
  private void listOpeningBalances(
      List<NewWallet> rows, List<Match> matches, List<Registration> registrations)
      throws IOException {
    List<Integer> indexes =
        IntStream.range(0, rows.size())
            .filter(
                index ->
                    rows.get(index).openingBalance() > 0
                        && matches.get(index).found().result() == null)
            .boxed()
            .toList();
    if (indexes.isEmpty() || !RecoveryItems.isRecovering(bank)) {
      return;
    }
    Map<Integer, Problem> refusals = predictRefusals(registrations);
    List<TransactionRequest> deposits =
        indexes.stream()
            .filter(index -> !refusals.containsKey(index))
            .map(
                index ->
                    new TransactionRequest(
                        null,
                        registrations.get(index).externalReference(),
                        rows.get(index).openingBalance(),
                        OPENING_BALANCE_REFERENCE))
            .toList();
    if (!deposits.isEmpty()) {
      bank.executeBatch(BankCalls.depositBatch(deposits));
    }
  }

  private List<Match> lookUpWallets(List<NewWallet> rows) throws IOException {
    return ReferenceSpellings.findMatches(
        bank,
        rows.stream()
            .map(
                row ->
                    new Lookup(row.registration().externalReference(), OPENING_BALANCE_REFERENCE))
            .toList());
  }

  private RowOutcome predictOutcome(NewWallet row, BatchItem<LookupResult> lookup) {
    LookupResult wallet = lookup.result();
    if (wallet == null) {
      return planNewWallet(row);
    }
    boolean wasRegisteredWithKey = wallet.keyVersion() == 0 && wallet.publicKey() != null;
    if (wasRegisteredWithKey || !wallet.displayName().equals(row.registration().displayName())) {
      return RowOutcome.ofRefusal(
          ErrorCode.REFERENCE_CONFLICT,
          describeKey(row) + " is registered with another name or key");
    }
    return planExistingWallet(row, lookup);
  }

  private static RowOutcome planNewWallet(NewWallet row) {
    return new RowOutcome(true, row.openingBalance(), null);
  }

  /**
   * An interrupted import leaves wallets without their opening balance. In a wallet that is in use,
   * however, the amount is likely to be money that the ledger has already credited.
   */
  private RowOutcome planExistingWallet(NewWallet row, BatchItem<LookupResult> lookup) {
    if (row.openingBalance() == 0) {
      return RowOutcome.UNCHANGED;
    }
    RowOutcome outcome = RowOutcome.predictTransaction(bank, lookup, row.openingBalance());
    LookupResult wallet = lookup.requireResult();
    if (outcome.balanceChange() > 0 && (wallet.holdsMoney() || wallet.keyVersion() > 0)) {
      return RowOutcome.ofRefusal(
          ErrorCode.REFERENCE_CONFLICT,
          describeKey(row)
              + " is already in use and cannot get an opening_balance; to add money, use import-deposits. If a restore has lost its opening balance, give that deposit the reference '"
              + OPENING_BALANCE_REFERENCE
              + "'");
    }
    return outcome;
  }
}
