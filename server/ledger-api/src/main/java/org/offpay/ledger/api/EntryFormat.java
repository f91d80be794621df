package org.offpay.ledger.api;

/**
 * The versions of a log entry. A leader writes one only after every member of its shard has
 * reported that it reads it, so a version also gates every change to what a replica stores.
 */
public final class EntryFormat {
  /** Payments are stored as gateways send them. Every release reads it. */
  public static final int V1 = 1;

  /** Payments are packed. */
  public static final int V2 = 2;

  /**
   * Has the layout of {@link #V2}. A shard's first such entry permanently enables the commands,
   * rules and tables of release 0.5.0.
   */
  public static final int V3 = 3;

  /** As {@link #V3}, for the commands, rules and tables of release 0.6.0. */
  public static final int V4 = 4;

  /** As {@link #V3}, for the commands, rules and tables of release 0.7.0. */
  public static final int V5 = 5;

  /**
   * Adds the leader's elapsed time to the header, and enables the commands, rules and tables of
   * release 0.8.0.
   */
  public static final int V6 = 6;

  private EntryFormat() {}
}
