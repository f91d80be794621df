package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.protocol.WalletId;

/**
 * Lists a shard's claims in order of payer and serial, for up to {@code serialLimit} serials. It
 * starts at {@code fromSerial} of {@code fromWallet}, and continues into later wallets.
 */
public record ListRestoreClaims(WalletId fromWallet, long fromSerial, int serialLimit)
    implements Query<ListRestoreClaims.Result> {
  public static final int MAX_SERIAL_LIMIT = 500;

  public ListRestoreClaims {
    Limits.requirePresent("from_wallet", fromWallet);
    Limits.requireRange("from_serial", fromSerial, 0, Long.MAX_VALUE);
    Limits.requireRange("limit", serialLimit, 1, MAX_SERIAL_LIMIT);
  }

  /** The claims; empty after the last page. */
  public record Result(List<RestoreClaim> claims) {}
}
