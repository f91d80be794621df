package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;

/**
 * Reads the external references of {@code wallets}, in their order. An unknown wallet's is empty.
 */
public record ReadWalletReferences(long[] wallets) implements ScanQuery<String[]> {
  public ReadWalletReferences {
    Limits.requireRange(
        "the length of wallets",
        Limits.requirePresent("wallets", wallets).length,
        0,
        2 * Limits.MAX_PAGE_SIZE);
  }
}
