package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Makes one bounded step of the erasure of a closed, empty wallet's personal data. Its result is
 * the {@code fromIndex} of the next step, or {@link #COMPLETE}.
 *
 * @param fromIndex the archive index from which the wallet's notes remain to be cleared
 */
public record EraseWallet(WalletId wallet, long fromIndex) implements Command<Long> {
  public static final long COMPLETE = -1;

  public EraseWallet {
    Limits.requirePresent("wallet", wallet);
    Limits.requireRange("from_index", fromIndex, 0, Long.MAX_VALUE);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
