package org.offpay.admin.bank;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.GatewayClients;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.approval.ApprovalPage;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimPage;
import org.offpay.api.claim.OpenWritePage;
import org.offpay.api.day.TotalsPage;
import org.offpay.api.day.WalletTotals;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.SnapshotPage;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/**
 * A command's connection to the bank API, with the policy as it was when the command started.
 *
 * @param reason sent with each of the command's writes
 */
public record BankSession(
    GatewayClients gateways, ApiClient client, VersionedPolicy policy, @Nullable String reason) {
  public static final String WALLET_DESCRIPTION = "A wallet's id or external reference.";
  public static final String ID_PREFIX = "id:";
  private static final Pattern WALLET_ID = Pattern.compile("(" + ID_PREFIX + ")?(\\p{XDigit}{16})");

  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(6);

  /** Receives one page of a paginated read. */
  public interface PageHandler<T> {
    void handlePage(T page) throws IOException;
  }

  public BankSession(GatewayClients gateways, ApiClient client, VersionedPolicy policy) {
    this(gateways, client, policy, null);
  }

  public <R> R execute(ApiCall<R> call) throws IOException {
    return client.execute(addReason(call));
  }

  /** Executes one of many concurrent batches, which are spread over the gateways. */
  public <R> R executeBatch(ApiCall<R> call) throws IOException {
    return client.withRandomGateway().execute(addReason(call));
  }

  /** Executes a call that makes the nodes read all their rows. */
  public <R> R executeScan(ApiCall<R> call) throws IOException {
    return client.withResponseTimeout(SCAN_TIMEOUT).execute(call);
  }

  public Currency getCurrency() {
    return policy.policy().currency();
  }

  public boolean hasConfirmedCurrency() {
    return !Boolean.FALSE.equals(policy.currencyConfirmed());
  }

  /** Returns the currency in which to parse amounts, or fails if a restore may have lost it. */
  public Currency requireConfirmedCurrency() {
    Currency currency = getCurrency();
    if (!hasConfirmedCurrency()) {
      throw new IllegalStateException(
          ("the restored backup predates the first deposit, so the currency may have been lost; set it, or confirm it with"
                  + " 'offpay bank policy --currency %s --minor-unit-digits %d', then repeat this command")
              .formatted(currency.code(), currency.minorUnitDigits()));
    }
    return currency;
  }

  public String formatAmount(long amountMinorUnits) {
    return getCurrency().formatAmount(amountMinorUnits);
  }

  /** Reads every wallet's row of a snapshot, in order of id. */
  public void readSnapshotRows(long epoch, PageHandler<List<SnapshotRow>> handler)
      throws IOException {
    WalletId nextWallet = null;
    do {
      SnapshotPage page =
          executeScan(BankCalls.exportSnapshot(epoch, nextWallet, Validation.MAX_BATCH_SIZE));
      handler.handlePage(page.rows());
      nextWallet = page.nextWallet();
    } while (nextWallet != null);
  }

  /** Reads every page of {@code query}, and returns the cursor after the last. */
  public Cursor readStatement(
      WalletId wallet, StatementQuery query, PageHandler<StatementPage> handler)
      throws IOException {
    StatementPage page;
    Cursor cursor = query.cursor();
    do {
      page = execute(BankCalls.getStatement(wallet, query.withCursor(cursor)));
      handler.handlePage(page);
      cursor = page.nextCursor();
    } while (page.hasMore());
    return cursor;
  }

  /** Adds up the pages of {@link BankCalls#sumWallet}. */
  public WalletTotals sumWallet(WalletId wallet, StatementQuery range, @Nullable WalletId feeWallet)
      throws IOException {
    WalletTotals totals = WalletTotals.createEmpty(wallet);
    TotalsPage page = null;
    do {
      page =
          execute(
              BankCalls.sumWallet(
                  wallet, page == null ? range : range.withCursor(page.nextCursor()), feeWallet));
      totals = totals.plus(page.rows().get(0));
    } while (page.hasMore());
    return totals;
  }

  /** Returns the wallet's retained account events, oldest first. */
  public List<LedgerEvent> readAccountEvents(WalletId wallet) throws IOException {
    List<LedgerEvent> events = new ArrayList<>();
    EventPage page = null;
    do {
      page =
          execute(
              BankCalls.listAccountEvents(
                  wallet, page == null ? null : page.nextCursor(), Validation.MAX_BATCH_SIZE));
      events.addAll(page.events());
    } while (page.hasMore());
    return events;
  }

  public List<Claim> readClaims() throws IOException {
    List<Claim> claims = new ArrayList<>();
    ClaimPage page = new ClaimPage(List.of(), null, 0);
    do {
      page = execute(BankCalls.listClaims(page.nextWallet(), page.nextSerial()));
      claims.addAll(page.claims());
    } while (page.nextWallet() != null);
    return claims;
  }

  public List<OpenWritePage> readWritePages() throws IOException {
    List<OpenWritePage> pages = new ArrayList<>();
    OpenWritePage page = new OpenWritePage(List.of(), null, null);
    do {
      page = execute(BankCalls.listOpenWrites(page.nextId()));
      pages.add(page);
    } while (page.nextId() != null);
    return pages;
  }

  /** Returns every transaction that waits for a second person, oldest first. */
  public List<PendingApproval> readApprovals() throws IOException {
    List<PendingApproval> approvals = new ArrayList<>();
    ApprovalPage page = new ApprovalPage(List.of(), null);
    do {
      page = execute(BankCalls.listApprovals(page.nextId()));
      approvals.addAll(page.approvals());
    } while (page.nextId() != null);
    approvals.sort(Comparator.comparingLong(PendingApproval::requestedAtMillis));
    return approvals;
  }

  /** Returns the wallet with the id or the external reference {@code text}. */
  public WalletDetails resolveWallet(String text) throws IOException {
    List<WalletDetails> matches = new ArrayList<>();
    Matcher id = WALLET_ID.matcher(text);
    boolean isId = id.matches();
    if (isId) {
      try {
        findWallet(BankCalls.getWallet(WalletId.parse(id.group(2)), Consistency.AVAILABLE))
            .ifPresent(matches::add);
      } catch (ApiException e) {
        // An account number can look like the id of a wallet on a shard that only shard 0 rules
        // out.
        if (id.group(1) != null || !e.hasCode(ErrorCode.UNAVAILABLE)) {
          throw e;
        }
        return findByReferenceIfAvailable(text).orElseThrow(() -> e);
      }
    }
    if (!isId || id.group(1) == null) {
      (matches.isEmpty() ? findByReference(text) : findByReferenceIfAvailable(text))
          .ifPresent(matches::add);
    }
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "no wallet has the id or external reference '" + text + "'");
    }
    WalletId lastMatch = matches.get(matches.size() - 1).wallet();
    if (!matches.get(0).wallet().equals(lastMatch)) {
      throw new IllegalArgumentException(
          "'%s' is the id of one wallet and the external reference of another; write %s or %s"
              .formatted(text, ID_PREFIX + text, ID_PREFIX + lastMatch));
    }
    return matches.get(0);
  }

  private <R> ApiCall<R> addReason(ApiCall<R> call) {
    return reason == null || call.method().equals("GET") ? call : call.withReason(reason);
  }

  Optional<WalletDetails> findByReference(String reference) throws IOException {
    return findWallet(BankCalls.findWallet(reference, Consistency.AVAILABLE));
  }

  /** An id hashes to an unrelated directory shard, whose outage must not block the id's wallet. */
  private Optional<WalletDetails> findByReferenceIfAvailable(String reference) throws IOException {
    try {
      return new BankSession(gateways, client.withRetryTimeout(Duration.ZERO), policy)
          .findByReference(reference);
    } catch (ApiException e) {
      if (e.hasCode(ErrorCode.UNAVAILABLE)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Optional<WalletDetails> findWallet(ApiCall<WalletDetails> call) throws IOException {
    try {
      return Optional.of(execute(call));
    } catch (ApiException e) {
      if (e.hasCode(ErrorCode.UNKNOWN_WALLET) || e.hasCode(ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
