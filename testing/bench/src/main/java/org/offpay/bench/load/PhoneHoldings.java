package org.offpay.bench.load;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.bench.history.AllowanceLog;
import org.offpay.bench.history.History;
import org.offpay.bench.plan.AllowanceTable;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.WalletVersions;

/**
 * What the phones already hold, so that a gateway sends them no more than it would send real ones.
 * Thread-safe.
 */
final class PhoneHoldings {
  private static final int NO_ALLOWANCE = -1;

  /** A position in a statement, with the sums of the entries before it. */
  record StatementPosition(String cursor, long balance, long escrow) {
    static final StatementPosition START = new StatementPosition("", 0, 0);

    StatementPosition addPage(StatementPage page) {
      return new StatementPosition(
          page.nextCursor().toString(),
          balance + page.entries().stream().mapToLong(StatementEntry::balanceChange).sum(),
          escrow + page.entries().stream().mapToLong(StatementEntry::escrowChange).sum());
    }
  }

  private final GeneratorWallets wallets;
  private final AllowanceLog issues;
  private final int[] lastAllowanceByWallet;
  private final int[] previousAllowances;
  private final Map<Integer, StatementPosition> statementsByWallet = new ConcurrentHashMap<>();
  private volatile long bankVersion;
  private volatile long denyListChecksum;

  PhoneHoldings(GeneratorWallets wallets, History history, long bankVersion) {
    this.wallets = wallets;
    this.bankVersion = bankVersion;
    issues = history.allowances();
    AllowanceTable allowances = history.plan().allowances();
    lastAllowanceByWallet = new int[history.plan().activeWalletCount()];
    Arrays.fill(lastAllowanceByWallet, NO_ALLOWANCE);
    previousAllowances = new int[allowances.size()];
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      previousAllowances[allowance] = lastAllowanceByWallet[allowances.getWallet(allowance)];
      lastAllowanceByWallet[allowances.getWallet(allowance)] = allowance;
    }
  }

  /** The statement's version is unknown, so that each seller gets a page that can be checked. */
  SyncHoldings createHoldings(int wallet, int statementLimit, String cursor) {
    SortedMap<Long, Integer> signingKeyIds = new TreeMap<>();
    for (int allowance = lastAllowanceByWallet[wallet];
        allowance != NO_ALLOWANCE;
        allowance = previousAllowances[allowance]) {
      if (issues.isIssued(allowance)) {
        signingKeyIds.put(issues.getIssue(allowance).firstSerial(), wallets.getSigningKeyId());
      }
    }
    WalletVersions versions =
        new WalletVersions(
            denyListChecksum,
            wallets.getIdentityVersion(wallet),
            WalletVersions.digestAllowances(signingKeyIds),
            WalletVersions.UNKNOWN);
    return new SyncHoldings(bankVersion, versions, statementLimit, cursor);
  }

  /** Gives every phone the bank's keys and the deny list that one has received. */
  void storeVersions(long newBankVersion, SyncStatus status) {
    bankVersion = newBankVersion;
    if (status.versions().denyList() != WalletVersions.UNKNOWN) {
      denyListChecksum = status.versions().denyList();
    }
  }

  StatementPosition getStatementPosition(int wallet) {
    return statementsByWallet.getOrDefault(wallet, StatementPosition.START);
  }

  void storeStatementPosition(int wallet, StatementPosition position) {
    statementsByWallet.put(wallet, position);
  }
}
