package org.offpay.ledger;

/**
 * The memory outside the heap that the ledgers of a process share.
 *
 * @param allowances holds every live allowance. At its limit, leaders propose no new ones.
 * @param accounts holds accounts up to its limit. Further ones are read from the store.
 */
public record LedgerMemory(TableMemory allowances, TableMemory accounts) {
  public LedgerMemory(long allowanceLimitBytes, long accountLimitBytes) {
    this(new TableMemory(allowanceLimitBytes), new TableMemory(accountLimitBytes));
  }
}
