package org.offpay.ledger;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

/** The profile and account rows of a shard's wallets. */
final class Wallets {
  private static final int CACHED_PROFILE_COUNT = 1024;

  private final RowStore rows;
  private final Accounts accounts;
  private final ShardFormat format;
  private final RestoreState restore;
  private BiConsumer<WalletId, WalletProfile> profileListener = (wallet, profile) -> {};
  private BiConsumer<WalletId, StatusCause> statusListener = (wallet, cause) -> {};

  /** A phone's status, balance and top-up each check its profile, within a few dispatches. */
  private final @Nullable CachedProfile[] cachedProfiles = new CachedProfile[CACHED_PROFILE_COUNT];

  private record CachedProfile(WalletId wallet, WalletProfile profile) {}

  Wallets(RowStore rows, Accounts accounts, ShardFormat format, RestoreState restore) {
    this.rows = rows;
    this.accounts = accounts;
    this.format = format;
    this.restore = restore;
  }

  /** Sets the listener that sees each profile before it is stored. */
  void setProfileListener(BiConsumer<WalletId, WalletProfile> listener) {
    profileListener = listener;
  }

  /** Sets the listener that sees each status after it is stored. */
  void setStatusListener(BiConsumer<WalletId, StatusCause> listener) {
    statusListener = listener;
  }

  boolean contains(WalletId wallet) {
    return accounts.findStanding(wallet.value()) != null || findProfile(wallet) != null;
  }

  WalletProfile getProfile(WalletId wallet) {
    WalletProfile profile = findProfile(wallet);
    if (profile == null) {
      throw new RefusalException(
          RefusalCode.UNKNOWN_WALLET, "wallet " + wallet + " is not registered");
    }
    return profile;
  }

  /** Usually reads only memory. Refuses an unknown wallet. */
  WalletStanding getStanding(WalletId wallet) {
    WalletStanding standing = accounts.findStanding(wallet.value());
    return standing != null ? standing : WalletStanding.of(getProfile(wallet));
  }

  private @Nullable WalletProfile findProfile(WalletId wallet) {
    WalletProfile cached = findCachedProfile(wallet);
    if (cached != null) {
      return cached;
    }
    WalletProfile profile =
        Rows.read(rows, Table.PROFILE.createKey(wallet.value()), WalletProfile.class);
    if (profile != null) {
      cacheProfile(wallet, profile);
    }
    return profile;
  }

  private void cacheProfile(WalletId wallet, WalletProfile profile) {
    cachedProfiles[selectSlot(wallet)] = new CachedProfile(wallet, profile);
    accounts.cacheStanding(wallet.value(), WalletStanding.of(profile));
  }

  private @Nullable WalletProfile findCachedProfile(WalletId wallet) {
    CachedProfile cached = cachedProfiles[selectSlot(wallet)];
    return cached != null && cached.wallet().equals(wallet) ? cached.profile() : null;
  }

  private static int selectSlot(WalletId wallet) {
    return (int) HashCommon.mix(wallet.value()) & (CACHED_PROFILE_COUNT - 1);
  }

  /** Returns an empty string for an unknown wallet. */
  String readProfileText(long wallet, Function<WalletProfile, String> field) {
    WalletProfile profile = Rows.read(rows, Table.PROFILE.createKey(wallet), WalletProfile.class);
    return profile == null ? "" : field.apply(profile);
  }

  /** Returns the standing of a wallet that money may leave. */
  WalletStanding getUnfrozenProfile(WalletId wallet) {
    WalletStanding standing = getStanding(wallet);
    if (standing.status() == WalletStatus.FROZEN) {
      throw new RefusalException(RefusalCode.WALLET_FROZEN, "wallet " + wallet + " is frozen");
    }
    return standing;
  }

  void putProfile(WalletId wallet, WalletProfile profile) {
    profileListener.accept(wallet, profile);
    cacheProfile(wallet, profile);
    rows.put(Table.PROFILE.createKey(wallet.value()), Cbor.encode(profile));
  }

  StatusCause getStatusCause(WalletId wallet) {
    StatusCause cause =
        Rows.read(rows, Table.STATUS_CAUSE.createKey(wallet.value()), StatusCause.class);
    if (cause == null) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND, "wallet " + wallet + " has no recorded status change");
    }
    return cause;
  }

  boolean hasStatusCause(WalletId wallet) {
    return rows.get(Table.STATUS_CAUSE.createKey(wallet.value())) != null;
  }

  /**
   * Blocks an active wallet. One whose registration a restore lost is blocked when that is
   * repeated.
   */
  void blockForFraud(WalletId wallet, Outcome outcome, long timeMillis) {
    StatusCause cause = new StatusCause(WalletStatus.BLOCKED, timeMillis, outcome, null);
    if (restore.isRestored() && format.isAtLeast(EntryFormat.V4)) {
      rows.put(Table.LATEST_FRAUD.createKey(wallet.value()), Cbor.encode(cause));
    }
    if (!contains(wallet)) {
      rows.put(Table.STATUS_CAUSE.createKey(wallet.value()), Cbor.encode(cause));
    } else if (getProfile(wallet).status() == WalletStatus.ACTIVE) {
      setStatus(wallet, cause);
    }
  }

  /**
   * Returns the latest fraud since the shard's first restore, even if it did not change the status.
   */
  @Nullable StatusCause findLatestFraud(WalletId wallet) {
    return Rows.read(rows, Table.LATEST_FRAUD.createKey(wallet.value()), StatusCause.class);
  }

  void setStatus(WalletId wallet, StatusCause cause) {
    WalletProfile old = getProfile(wallet);
    if (format.isAtLeast(EntryFormat.V3)) {
      rows.put(Table.STATUS_CAUSE.createKey(wallet.value()), Cbor.encode(cause));
    }
    putProfile(
        wallet,
        new WalletProfile(
            old.externalReference(),
            old.displayName(),
            old.publicKey(),
            old.keyVersion(),
            cause.status()));
    statusListener.accept(wallet, cause);
  }

  Account getAccount(WalletId wallet) {
    return accounts.get(wallet.value());
  }

  /**
   * Loads the accounts of up to {@link RecordTable#PREFETCH_COUNT} wallets into the CPU's cache.
   */
  void prefetchAccounts(long[] wallets, int fromIndex, int toIndex) {
    accounts.getTable().prefetchWallets(wallets, fromIndex, toIndex);
  }

  /** Applies {@code change}, which may refuse, and returns the account as it was before. */
  Account updateAccount(WalletId wallet, UnaryOperator<Account> change) {
    Account previous = getAccount(wallet);
    accounts.put(wallet.value(), change.apply(previous));
    WalletProfile profile = previous.equals(Account.EMPTY) ? findCachedProfile(wallet) : null;
    if (profile != null) {
      // The account may not have existed when the profile was read.
      accounts.cacheStanding(wallet.value(), WalletStanding.of(profile));
    }
    return previous;
  }
}
