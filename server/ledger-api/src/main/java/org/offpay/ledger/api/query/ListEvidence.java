package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Lists a shard's fraud evidence in order of wallet and serial, for up to {@code allowanceLimit}
 * allowances. It starts at the allowance of {@code fromWallet} whose range ends at or after {@code
 * fromSerial}, and continues into later wallets. It may end earlier, after a whole allowance, once
 * it has more proofs than {@link #MAX_ALLOWANCE_LIMIT}.
 */
public record ListEvidence(WalletId fromWallet, long fromSerial, int allowanceLimit)
    implements Query<ListEvidence.Result> {
  public static final int MAX_ALLOWANCE_LIMIT = 200;

  public ListEvidence {
    Limits.requirePresent("from_wallet", fromWallet);
    Limits.requireRange("limit", allowanceLimit, 1, MAX_ALLOWANCE_LIMIT);
  }

  /** The evidence; empty after the last page. */
  public record Result(List<Evidence> evidence) {}
}
