package org.offpay.ledger.api;

/** Why a shard refused a request. A refused request moved no money. */
public enum RefusalCode {
  INVALID_ARGUMENT,
  UNKNOWN_WALLET,
  NOT_FOUND,
  INSUFFICIENT_FUNDS,
  /** The deposit, refund or compensation would exceed its cap. */
  LIMIT_EXCEEDED,
  /** The external reference was already used with other arguments. */
  REFERENCE_CONFLICT,
  WALLET_FROZEN,
  /** The wallet double-spent or overspent, and gets no new allowance. */
  WALLET_BLOCKED,
  STALE_KEY_VERSION,
  STALE_REQUEST_SEQUENCE,
  REQUEST_EXPIRED,
  /** The cluster document is not at the expected version. */
  VERSION_CONFLICT,
  /** This replica holds no cut for the epoch; take the snapshot again under a new epoch. */
  SNAPSHOT_MISSING,
  /** The feed position is before the oldest retained record. */
  FEED_TRUNCATED,
  /** A gateway's refusal, stored by {@code RecordRefusal}. */
  POLICY_VIOLATION,
  /** A gateway's refusal, stored by {@code RecordRefusal}. */
  PAYMENT_NOT_ELIGIBLE,
  /** The enrolment code has expired or has been used. */
  INVALID_ENROLMENT_CODE,
  /** The write is undecided, because the wallet's quota of stored refusals is exhausted. */
  REFUSAL_QUOTA_EXCEEDED,
  /** The write is undecided, because a node has no memory for it. Never stored. */
  CAPACITY_EXCEEDED,
  /** The write is undecided, because it may depend on one that a restore lost. */
  WRITE_OPEN,
  /** The write is undecided until a second person approves or rejects it. */
  APPROVAL_REQUIRED,
  /** The feed position is after a record that a restore lost. */
  CURSOR_LOST
}
