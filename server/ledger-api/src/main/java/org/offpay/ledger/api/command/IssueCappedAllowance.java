package org.offpay.ledger.api.command;

import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Executes {@code issue} unless the wallet's total escrow would exceed {@code maxEscrow}. */
public record IssueCappedAllowance(IssueAllowance issue, long maxEscrow)
    implements Debit<AllowanceTerms> {
  public IssueCappedAllowance {
    Limits.requirePresent("issue", issue);
    Limits.requireAmount("max_escrow", maxEscrow);
  }

  @Override
  public WalletId wallet() {
    return issue.wallet();
  }

  @Override
  public IssueCappedAllowance afterFlush() {
    return new IssueCappedAllowance(issue.afterFlush(), maxEscrow);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
