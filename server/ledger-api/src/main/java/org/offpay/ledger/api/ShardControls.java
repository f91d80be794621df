package org.offpay.ledger.api;

import java.util.List;

/** The part of the bank's policy that shards enforce. Amounts are in minor units. */
public record ShardControls(long approvalThreshold, long maxDeposit, List<Profile> profiles) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final ShardControls NONE = new ShardControls(UNLIMITED, UNLIMITED, List.of());

  /** The profile of a wallet that has no other. It need not exist. */
  public static final String DEFAULT_PROFILE = "default";

  /** The limits of one tier of wallets. {@code maxBalance} includes the escrow. */
  public record Profile(
      String name, long maxBalance, long maxEscrow, long maxPayment, long maxDailyLoad) {
    public static final Profile NONE =
        new Profile(DEFAULT_PROFILE, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);
  }
}
