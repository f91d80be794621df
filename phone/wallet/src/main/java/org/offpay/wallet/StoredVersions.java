package org.offpay.wallet;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.BankInfo;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.wallet.store.StoreTransaction;

/** The versions of what a wallet holds, within one store transaction. */
record StoredVersions(Device device, StoreTransaction rows) {
  /** Bounds how long the thief of a token key can hide its revocation by answering datagrams. */
  private static final long MAX_HTTPS_INTERVAL_MILLIS = TimeUnit.DAYS.toMillis(30);

  private static final int SHORT_DENY_LIST_ENTRY_COUNT = 100;

  private static final Cursor STATEMENT_START = new Cursor(List.of(0L));

  /** Identifies the statement that a request continues. A restore starts another. */
  record StatementPosition(String cursor, int epochCount) {}

  long getBankVersion() {
    return Schema.BANK_INFO.find(rows).map(BankInfo::version).orElse(WalletVersions.UNKNOWN);
  }

  WalletVersions getVersions() {
    SortedMap<Long, Integer> signingKeyIds = new TreeMap<>();
    Schema.ALLOWANCES
        .scanAll(rows)
        .forEach(
            record ->
                signingKeyIds.put(
                    record.getTerms().firstSerial(), record.signedAllowance().signingKeyId()));
    return new WalletVersions(
        new DenyListStore(device, rows).getChecksum(),
        WalletVersions.markIdentity(
            WalletVersions.computeDigest(Schema.CERTIFICATE.get(rows).encodeBody()),
            Schema.SALES_BLOCK.find(rows).isPresent()),
        WalletVersions.digestAllowances(signingKeyIds),
        getStatementVersion());
  }

  SyncHoldings createHoldings(int statementLimit) {
    return new SyncHoldings(
        getBankVersion(), getVersions(), statementLimit, getStatementPosition().cursor());
  }

  StatementPosition getStatementPosition() {
    return new StatementPosition(
        Schema.STATEMENT_CURSOR.find(rows).map(Cursor::toString).orElse(""),
        RestoreEpoch.listEpochs(Schema.BANK_KEYS.get(rows)).size());
  }

  /**
   * Returns whether a changed deny list is worth a TLS handshake to a phone that only carries it. A
   * long list changes all the time, and a few carriers spread it.
   */
  boolean drawDenyListRefresh() {
    int entryCount =
        new DenyListStore(device, rows).findList().map(DenyList::getEntryCount).orElse(0);
    return entryCount <= SHORT_DENY_LIST_ENTRY_COUNT
        || device.random().nextInt(entryCount) < SHORT_DENY_LIST_ENTRY_COUNT;
  }

  /** Returns whether the next status must come over HTTPS, whatever the bank's versions are. */
  boolean requiresHttps() {
    long elapsedMillis = device.clock().millis() - Schema.HTTPS_STATUS_MILLIS.find(rows).orElse(0L);
    return Math.abs(elapsedMillis) > MAX_HTTPS_INTERVAL_MILLIS
        || isSeller()
        || getStatementVersion() == WalletVersions.UNKNOWN;
  }

  /** A seller's statement must also show the payments whose credits are still in transit. */
  boolean isSeller() {
    return !Schema.ISSUED_REQUESTS.isEmpty(rows);
  }

  /**
   * Records a status that came over HTTPS. A statement has nothing for a wallet without history.
   */
  void recordHttpsStatus(WalletVersions bank) {
    Schema.HTTPS_STATUS_MILLIS.put(rows, device.clock().millis());
    if (bank.statement() == 0
        && !Schema.SIGNED_COUNT.find(rows).isPresent()
        && !Schema.PAYMENT_COUNT.find(rows).isPresent()
        && !Schema.STATEMENT_CURSOR.find(rows).isPresent()) {
      Schema.STATEMENT_CURSOR.put(rows, STATEMENT_START);
      Schema.STATEMENT_VERSION.put(rows, bank.statement());
    }
  }

  /** {@code bank} was read before the page, so the last page holds all that it counts. */
  void recordPage(StatementPage page, WalletVersions bank) {
    Schema.STATEMENT_VERSION.put(rows, page.hasMore() ? WalletVersions.UNKNOWN : bank.statement());
  }

  /**
   * The bank's version follows only releases, and money from other wallets that has reached the
   * home shard. A device whose own payment may have settled unknown to it needs more.
   */
  private long getStatementVersion() {
    boolean isSufficient =
        Schema.STATEMENT_CURSOR.find(rows).isPresent() && !hasPaymentWithoutOutcome();
    return isSufficient
        ? Schema.STATEMENT_VERSION.find(rows).orElse(WalletVersions.UNKNOWN)
        : WalletVersions.UNKNOWN;
  }

  /** Looks for one that the phone does not upload, and that may settle or have settled. */
  boolean hasPaymentWithoutOutcome() {
    if (!Schema.RELEASED_ALLOWANCES.isEmpty(rows)) {
      return true;
    }
    Set<PaymentState> states = Set.of(PaymentState.DECLINED, PaymentState.UNRESOLVED);
    if (states.stream().noneMatch(state -> Schema.SENT_TOTALS.find(rows, state).isPresent())) {
      return false;
    }
    Set<AllowanceId> unreleasedIds =
        Schema.ALLOWANCES.scanAll(rows).map(record -> record.getTerms().id()).collect(toSet());
    return Schema.PAYMENTS
        .scanAll(rows)
        .anyMatch(
            record ->
                states.contains(record.state())
                    && unreleasedIds.contains(record.getPayment().allowanceId()));
  }
}
