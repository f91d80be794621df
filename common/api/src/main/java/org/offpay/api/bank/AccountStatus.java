package org.offpay.api.bank;

/** What a wallet may do. In every status it receives money and its issued allowances settle. */
public enum AccountStatus {
  ACTIVE,
  /** No new allowances. A double spend or an overspend sets it. */
  BLOCKED,
  /** No new allowances, withdrawals or refunds. */
  FROZEN
}
