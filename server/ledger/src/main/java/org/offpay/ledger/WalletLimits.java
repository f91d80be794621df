package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/**
 * Enforces the bank's limits where money enters a wallet from the bank, or enters escrow. No
 * payment is checked here: a seller accepts it offline against its allowance, which has the limits
 * already.
 */
final class WalletLimits {
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  /**
   * {@code recentLoads} is the row to store once the allowance is issued, if its profile needs one.
   */
  record PermittedLoad(long maxPayment, byte @Nullable [] recentLoads) {}

  private final RowStore rows;
  private final ShardClock clock;
  private final SettingsRows settings;
  private final OpenWrites openWrites;
  private final ToLongFunction<WalletId> fundsReader;
  private ShardControls controls = ShardControls.NONE;
  private Map<String, ShardControls.Profile> profilesByName = Map.of();

  /** {@code fundsReader} returns a wallet's balance plus its escrow. */
  WalletLimits(
      RowStore rows,
      ShardClock clock,
      SettingsRows settings,
      OpenWrites openWrites,
      ToLongFunction<WalletId> fundsReader) {
    this.rows = rows;
    this.clock = clock;
    this.settings = settings;
    this.openWrites = openWrites;
    this.fundsReader = fundsReader;
    adoptControls(Rows.read(rows, Table.CONTROLS.createKey(), ShardControls.class));
  }

  void replaceControls(@Nullable ShardControls next) {
    if (next != null) {
      rows.put(Table.CONTROLS.createKey(), Cbor.encode(next));
    } else if (rows.get(Table.CONTROLS.createKey()) != null) {
      rows.delete(Table.CONTROLS.createKey());
    }
    adoptControls(next);
  }

  long getApprovalThreshold() {
    return controls.approvalThreshold();
  }

  boolean hasProfile(String name) {
    return name.equals(ShardControls.DEFAULT_PROFILE) || profilesByName.containsKey(name);
  }

  /** A wallet whose profile the policy no longer has gets the default one. */
  ShardControls.Profile getProfile(WalletId wallet) {
    return selectProfile(settings.getRestrictions(wallet));
  }

  void requireDepositable(WalletId wallet, long amount) {
    requireWithin(
        amount, controls.maxDeposit(), "amount", "max_deposit", RefusalCode.LIMIT_EXCEEDED);
    requireCreditable(wallet, amount, computeMaxCredit(wallet), isClosedForCredits(wallet));
  }

  static void requireCreditable(WalletId wallet, long amount, long maxCredit, boolean isClosed) {
    if (isClosed) {
      throw createClosedRefusal(wallet);
    }
    if (amount > maxCredit) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "in minor units, amount %d exceeds the %d that max_balance leaves for wallet %s"
              .formatted(amount, maxCredit, wallet));
    }
  }

  long computeMaxCredit(WalletId wallet) {
    long maxBalance = getProfile(wallet).maxBalance();
    return maxBalance == ShardControls.UNLIMITED
        ? maxBalance
        : Math.max(0, maxBalance - fundsReader.applyAsLong(wallet));
  }

  /** A closure that is repeated after a restore can precede the lost credits that it swept. */
  boolean isClosedForCredits(WalletId wallet) {
    return settings.getRestrictions(wallet).isClosed()
        && !(openWrites.isRecovering()
            && settings.readRow(wallet).closureSerialFloor()
                == openWrites.restore().getPoint().serialFloor());
  }

  /**
   * Checks a new allowance, and writes nothing.
   *
   * @param escrowReader called only if the profile limits the escrow
   */
  PermittedLoad checkLoad(WalletId wallet, long ceiling, ToLongFunction<WalletId> escrowReader) {
    SettingsRows.Restrictions restrictions = settings.getRestrictions(wallet);
    if (restrictions.isClosed()) {
      throw createClosedRefusal(wallet);
    }
    ShardControls.Profile profile = selectProfile(restrictions);
    byte[] recentLoads =
        profile.maxDailyLoad() == ShardControls.UNLIMITED
            ? null
            : addRecentLoad(wallet, ceiling, profile.maxDailyLoad());
    if (profile.maxEscrow() != ShardControls.UNLIMITED) {
      requireWithin(
          ceiling + escrowReader.applyAsLong(wallet),
          profile.maxEscrow(),
          "the wallet's escrow",
          "max_escrow",
          RefusalCode.LIMIT_EXCEEDED);
    }
    return new PermittedLoad(profile.maxPayment(), recentLoads);
  }

  void recordLoad(WalletId wallet, PermittedLoad load) {
    byte[] recentLoads = load.recentLoads();
    if (recentLoads != null) {
      rows.put(Table.RECENT_LOADS.createKey(wallet.value()), recentLoads);
    }
  }

  /**
   * Takes {@code amount} off the latest loads. A phone's load includes its unspent money, which it
   * then unloads, so only the difference is new.
   */
  void recordUnload(WalletId wallet, long amount) {
    byte[] key = Table.RECENT_LOADS.createKey(wallet.value());
    byte[] stored = rows.get(key);
    if (stored == null) {
      return;
    }
    ByteBuffer next = ByteBuffer.wrap(stored.clone());
    long remainingAmount = amount;
    for (int offset = stored.length - Long.BYTES; offset > 0; offset -= 2 * Long.BYTES) {
      long deduction = Math.min(remainingAmount, next.getLong(offset));
      next.putLong(offset, next.getLong(offset) - deduction);
      remainingAmount -= deduction;
    }
    rows.put(key, next.array());
  }

  /**
   * Returns the wallet's next row of loads: pairs of a time and an amount. The loads of one hour
   * are one pair with the time of the last, so a row has at most 25.
   */
  private byte[] addRecentLoad(WalletId wallet, long ceiling, long maxDailyLoad) {
    ByteBuffer stored =
        ByteBuffer.wrap(
            requireNonNullElse(
                rows.get(Table.RECENT_LOADS.createKey(wallet.value())), Table.NO_VALUE));
    ByteBuffer next = ByteBuffer.allocate(stored.remaining() + 2 * Long.BYTES);
    long nowMillis = clock.getTimeMillis();
    long hourAmount = ceiling;
    long earlierAmount = 0;
    while (stored.hasRemaining()) {
      long timeMillis = stored.getLong();
      long amount = stored.getLong();
      if (timeMillis / HOUR_MILLIS == nowMillis / HOUR_MILLIS) {
        hourAmount += amount;
      } else if (timeMillis > nowMillis - DAY_MILLIS) {
        earlierAmount += amount;
        next.putLong(timeMillis).putLong(amount);
      }
    }
    // A phone answers LIMIT_EXCEEDED by unloading, and could then fail to load that money again.
    requireWithin(
        earlierAmount + hourAmount,
        maxDailyLoad,
        "the loads less the unloads of 24 hours",
        "max_daily_load",
        RefusalCode.POLICY_VIOLATION);
    next.putLong(nowMillis).putLong(hourAmount);
    return Arrays.copyOf(next.array(), next.position());
  }

  private ShardControls.Profile selectProfile(SettingsRows.Restrictions restrictions) {
    ShardControls.Profile profile = profilesByName.get(restrictions.limitProfile());
    return profile != null
        ? profile
        : profilesByName.getOrDefault(ShardControls.DEFAULT_PROFILE, ShardControls.Profile.NONE);
  }

  private void adoptControls(@Nullable ShardControls next) {
    controls = requireNonNullElse(next, ShardControls.NONE);
    profilesByName = new HashMap<>();
    controls.profiles().forEach(profile -> profilesByName.put(profile.name(), profile));
  }

  private static void requireWithin(
      long value, long limit, String valueName, String limitName, RefusalCode code) {
    if (value > limit) {
      throw new RefusalException(
          code,
          "in minor units, %s would be %d, which exceeds %s %d"
              .formatted(valueName, value, limitName, limit));
    }
  }

  private static RefusalException createClosedRefusal(WalletId wallet) {
    return new RefusalException(RefusalCode.POLICY_VIOLATION, "wallet " + wallet + " is closed");
  }
}
