package org.offpay.ledger.api;

/**
 * What a wallet may do, from the least to the most restrictive. In every status it receives money
 * and its issued allowances settle.
 */
public enum WalletStatus {
  ACTIVE,
  /** Set by proof of a double spend or an overspend: no new allowances. */
  BLOCKED,
  /** Set by the operator: no new allowances, withdrawals or refunds. */
  FROZEN
}
