package org.offpay.console;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.PaymentSearch;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.DevicePage;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.bank.WalletSettings;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.TotalsPage;
import org.offpay.api.day.WalletTotals;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.Controls;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

/** Reads wallets and payments through the bank API. A wallet's page needs only its home shard. */
final class Lookups {
  private static final StatementQuery STATEMENT_QUERY =
      StatementQuery.of(null, 50)
          .withOrder(StatementOrder.NEWEST_FIRST)
          .withConsistency(Consistency.AVAILABLE);

  /** Exceeds a gateway's timeout for a shard, so that its error arrives and names the shard. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(7);

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_NAME_COUNT = 16;
  private static final int MAX_APPROVAL_COUNT = 500;
  private static final int MAX_SUMMED_DAY_COUNT = 7;
  private static final Pattern WALLET_ID = Pattern.compile("\\p{XDigit}{16}");
  private static final String WALLET_ADVICE =
      "Enter the customer's reference or the 16-character wallet id; names cannot be searched. To find a payment, enter its payer or payee under Wallet and its id under Payment";

  record WalletView(
      Currency currency,
      WalletDetails wallet,
      WalletSettings settings,
      List<PaymentDetails> rejectedPayments,
      Map<String, String> walletNames,
      DevicePage devices,
      AllowancePage allowances,
      StatementPage statement,
      List<LedgerEvent> accountEvents,
      List<String> gaps) {}

  /**
   * A payment and what followed from it.
   *
   * @param payment null if only {@code reimbursements} are on record
   * @param conflicts the other payments with the same serial
   * @param gaps the reasons why a list may be incomplete
   */
  record PaymentView(
      Currency currency,
      String paymentId,
      @Nullable PaymentDetails payment,
      Map<String, String> walletNames,
      List<PaymentDetails> conflicts,
      List<StatementEntry> reimbursements,
      List<String> gaps) {}

  /**
   * The closed days, newest first.
   *
   * @param totals those of {@code wallet} in the first of the days
   */
  record DaysView(
      Currency currency,
      List<BusinessDay> days,
      @Nullable WalletDetails wallet,
      List<WalletTotals> totals,
      List<String> gaps) {}

  /** The bank's limits, and the oldest of the transactions that wait for a second person. */
  record ControlsView(
      Currency currency, Controls controls, List<PendingApproval> approvals, List<String> gaps) {}

  private interface SessionReader<R> {
    R readData(BankSession bank) throws IOException;
  }

  private final Path configFile;
  private final ClusterMonitor monitor;

  Lookups(Path configFile, ClusterMonitor monitor) {
    this.configFile = configFile;
    this.monitor = monitor;
  }

  WalletView readWallet(String walletText) throws IOException {
    return runSession(
        bank -> {
          WalletDetails details = resolveWallet(bank, walletText);
          WalletId wallet = details.wallet();
          long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
          PaymentSearch search = new PaymentSearch(bank, SEARCH_TIMEOUT);
          List<PaymentDetails> rejected = listRejected(search, wallet);
          return new WalletView(
              bank.getCurrency(),
              details,
              bank.execute(BankCalls.getWalletSettings(wallet)),
              rejected,
              readNames(
                  bank,
                  rejected.stream()
                      .flatMap(payment -> Stream.of(payment.payer(), payment.payee()))),
              bank.execute(BankCalls.listDevices(wallet, null)),
              readAllowances(bank, wallet, deadlineNanos),
              bank.execute(BankCalls.getStatement(wallet, STATEMENT_QUERY)),
              bank.readAccountEvents(wallet),
              search.listGaps());
        });
  }

  StatementPage readStatement(WalletId wallet, Cursor cursor) throws IOException {
    return runSession(
        bank -> bank.execute(BankCalls.getStatement(wallet, STATEMENT_QUERY.withCursor(cursor))));
  }

  PaymentView readPayment(String walletText, String paymentText) throws IOException {
    return runSession(
        bank -> readPayment(bank, resolveWallet(bank, walletText).wallet(), paymentText));
  }

  ControlsView readControls() throws IOException {
    return runSession(
        bank -> {
          List<PendingApproval> approvals = bank.readApprovals();
          return new ControlsView(
              bank.getCurrency(),
              bank.policy().policy().getEffectiveControls(),
              approvals.stream().limit(MAX_APPROVAL_COUNT).toList(),
              approvals.size() > MAX_APPROVAL_COUNT
                  ? List.of(
                      approvals.size()
                          + " transactions wait, which 'offpay bank approvals list' prints")
                  : List.of());
        });
  }

  /** With a wallet, also sums its latest days, as far as the search timeout allows. */
  DaysView readDays(String walletText) throws IOException {
    return runSession(
        bank -> {
          List<BusinessDay> days = bank.execute(BankCalls.listDays()).days();
          WalletDetails wallet = walletText.isEmpty() ? null : resolveWallet(bank, walletText);
          List<WalletTotals> totals = new ArrayList<>();
          List<String> gaps = new ArrayList<>();
          long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
          while (wallet != null
              && gaps.isEmpty()
              && totals.size() < Math.min(days.size(), MAX_SUMMED_DAY_COUNT)) {
            BusinessDay day = days.get(totals.size());
            sumDay(bank, wallet.wallet(), day, deadlineNanos)
                .ifPresentOrElse(
                    totals::add,
                    () ->
                        gaps.add(
                            "day "
                                + day.date()
                                + " is past retention, partly lost in a restore or too long to sum here"));
          }
          return new DaysView(bank.getCurrency(), days, wallet, totals, gaps);
        });
  }

  private static Optional<WalletTotals> sumDay(
      BankSession bank, WalletId wallet, BusinessDay day, long deadlineNanos) throws IOException {
    WalletTotals totals = WalletTotals.createEmpty(wallet);
    StatementQuery query =
        StatementQuery.of(day.startCursor(), Validation.MAX_BATCH_SIZE).withUntil(day.endCursor());
    while (System.nanoTime() - deadlineNanos < 0) {
      TotalsPage page;
      try {
        page = bank.execute(BankCalls.sumWallet(wallet, query, day.feeWallet()));
      } catch (ApiException e) {
        if (e.hasCode(ErrorCode.CURSOR_LOST) || e.hasCode(ErrorCode.FEED_TRUNCATED)) {
          break;
        }
        throw e;
      }
      totals = totals.plus(page.rows().get(0));
      if (!page.hasMore()) {
        return Optional.of(totals);
      }
      query = query.withCursor(page.nextCursor());
    }
    return Optional.empty();
  }

  /** The newest allowances are on the last page. The result has a next serial after a timeout. */
  private static AllowancePage readAllowances(BankSession bank, WalletId wallet, long deadlineNanos)
      throws IOException {
    List<AllowancePage.AllowanceUsage> allowances = new ArrayList<>();
    Long nextSerial = 0L;
    do {
      AllowancePage page = bank.execute(BankCalls.listAllowances(wallet, nextSerial));
      allowances.addAll(page.allowances());
      nextSerial = page.nextSerial();
    } while (nextSerial != null && System.nanoTime() - deadlineNanos < 0);
    return new AllowancePage(allowances, nextSerial);
  }

  /** Returns those made and those received, newest first. A rejected unload is both. */
  private static List<PaymentDetails> listRejected(PaymentSearch search, WalletId wallet)
      throws IOException {
    List<PaymentDetails> payments = new ArrayList<>(search.listRejected(wallet, PaymentRole.PAYER));
    search.listRejected(wallet, PaymentRole.PAYEE).stream()
        .filter(payment -> !payment.payer().equals(wallet))
        .forEach(payments::add);
    payments.sort(Comparator.comparingLong(PaymentDetails::decidedAtMillis).reversed());
    return payments;
  }

  private PaymentView readPayment(BankSession bank, WalletId wallet, String paymentText)
      throws IOException {
    PaymentSearch search = new PaymentSearch(bank, SEARCH_TIMEOUT);
    PaymentSearch.Match match = search.findPayment(wallet, paymentText);
    String paymentId = match.paymentId();
    PaymentDetails payment = match.details();
    if (payment == null) {
      return new PaymentView(
          bank.getCurrency(),
          paymentId,
          null,
          Map.of(),
          List.of(),
          search.listReimbursements(wallet, paymentId, entry -> false),
          search.listGaps());
    }
    // The payer's statement has every refund and is the shorter one, but has no compensation.
    List<StatementEntry> reimbursements =
        payment.outcome() == Outcome.SETTLED
            ? search.listReimbursements(payment.payer(), paymentId, entry -> false)
            : search.listReimbursements(
                payment.payee(), paymentId, entry -> entry.type() == EventType.COMPENSATION);
    List<PaymentDetails> conflicts = search.listConflicts(payment);
    Stream<WalletId> parties =
        Stream.concat(
            Stream.of(payment.payer(), payment.payee()),
            conflicts.stream().map(PaymentDetails::payee));
    return new PaymentView(
        bank.getCurrency(),
        paymentId,
        payment,
        readNames(bank, parties),
        conflicts,
        reimbursements,
        search.listGaps());
  }

  /**
   * Returns names by wallet id. Each takes a request, so a page shows further wallets by id alone.
   */
  private Map<String, String> readNames(BankSession bank, Stream<WalletId> wallets)
      throws IOException {
    List<WalletId> readable =
        wallets
            .distinct()
            .filter(wallet -> monitor.hasLeader(wallet.shard()))
            .limit(MAX_NAME_COUNT)
            .toList();
    Map<String, String> names = new HashMap<>();
    for (WalletId wallet : readable) {
      names.put(
          wallet.toString(),
          bank.execute(BankCalls.getWallet(wallet, Consistency.AVAILABLE)).displayName());
    }
    return names;
  }

  private WalletDetails resolveWallet(BankSession bank, String text) throws IOException {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(WALLET_ADVICE);
    }
    // Also looking an id up as a reference would only wait for a shard that is known to be down.
    boolean isIdOnly = WALLET_ID.matcher(text).matches() && !monitor.canResolveReference(text);
    try {
      Validation.checkReference("the wallet", text);
      return bank.resolveWallet(isIdOnly ? BankSession.ID_PREFIX + text : text);
    } catch (IllegalArgumentException e) {
      if (isIdOnly) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "no wallet has the id "
                + text
                + ", and the shard that could know it as a reference is unreachable");
      }
      throw new IllegalArgumentException(e.getMessage() + ". " + WALLET_ADVICE, e);
    }
  }

  /** Connects anew each time, so that a long-running console adopts renewed certificates. */
  private <R> R runSession(SessionReader<R> reader) throws IOException {
    GatewayClients configured = GatewayClients.load(configFile);
    GatewayClients gateways =
        new GatewayClients(
            configured.bankId(),
            monitor.listResponsiveGateways(),
            configured.publicTls(),
            configured.bankTls());
    try (ApiClient client = gateways.createBankClient().withResponseTimeout(RESPONSE_TIMEOUT)) {
      return reader.readData(
          new BankSession(gateways, client, client.execute(BankCalls.getCachedPolicy())));
    }
  }
}
