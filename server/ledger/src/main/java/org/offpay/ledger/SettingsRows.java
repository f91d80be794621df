package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/**
 * What the bank has set for each wallet besides its profile. Wallets have few distinct {@link
 * Restrictions}, so a resident account caches its own as a code, and a top-up reads no row for
 * them.
 */
final class SettingsRows {
  record Restrictions(String limitProfile, boolean isSalesBlocked, boolean isClosed) {
    static final Restrictions NONE = new Restrictions(ShardControls.DEFAULT_PROFILE, false, false);

    boolean blocksSales() {
      return isSalesBlocked || isClosed;
    }
  }

  /** When each field was last set, which orders the changes that are repeated after a restore. */
  record ChangeTimes(long nameMillis, long profileMillis, long salesMillis, long closureMillis) {
    long getLatestMillis() {
      return Math.max(Math.max(nameMillis, profileMillis), Math.max(salesMillis, closureMillis));
    }
  }

  /** {@code archiveIndex} is above that of every record from before the erasure. */
  record Erasure(long timeMillis, long archiveIndex) {}

  /**
   * {@code closureSerialFloor} is that of the latest restore before the shard closed the wallet.
   */
  record Row(
      Restrictions restrictions,
      ChangeTimes times,
      long closureSerialFloor,
      @Nullable Erasure erasure) {
    static final Row INITIAL = new Row(Restrictions.NONE, new ChangeTimes(0, 0, 0, 0), 0, null);
  }

  private final RowStore rows;
  private final Accounts accounts;

  /** A code is an index here plus one. Replicas may differ in them. */
  private final List<Restrictions> cachedRestrictions = new ArrayList<>();

  SettingsRows(RowStore rows, Accounts accounts) {
    this.rows = rows;
    this.accounts = accounts;
  }

  /** Usually reads only memory. */
  Restrictions getRestrictions(WalletId wallet) {
    if (!Table.WALLET_SETTINGS.mayHaveRows(rows)) {
      return Restrictions.NONE;
    }
    int code = accounts.findSettingsCode(wallet.value());
    if (code != 0) {
      return cachedRestrictions.get(code - 1);
    }
    Restrictions restrictions = readRow(wallet).restrictions();
    cacheRestrictions(wallet, restrictions);
    return restrictions;
  }

  Row readRow(WalletId wallet) {
    return requireNonNullElse(
        Rows.read(rows, Table.WALLET_SETTINGS.createKey(wallet.value()), Row.class), Row.INITIAL);
  }

  void writeRow(WalletId wallet, Row row) {
    rows.put(Table.WALLET_SETTINGS.createKey(wallet.value()), Cbor.encode(row));
    cacheRestrictions(wallet, row.restrictions());
  }

  void requireNotErased(WalletId wallet) {
    if (getRestrictions(wallet).isClosed() && readRow(wallet).erasure() != null) {
      throw new RefusalException(RefusalCode.REFERENCE_CONFLICT, "wallet " + wallet + " is erased");
    }
  }

  private void cacheRestrictions(WalletId wallet, Restrictions restrictions) {
    if (cachedRestrictions.size() < Accounts.MAX_SETTINGS_CODE
        && !cachedRestrictions.contains(restrictions)) {
      cachedRestrictions.add(restrictions);
    }
    accounts.cacheSettingsCode(wallet.value(), cachedRestrictions.indexOf(restrictions) + 1);
  }
}
