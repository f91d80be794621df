package org.offpay.ledger;

import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadLegacySyncState;
import org.offpay.ledger.api.query.ReadStatementSources;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.protocol.WalletId;

/** Answers {@link ReadSyncState} from two rows and the live allowances. */
record SyncStates(
    ShardFormat format,
    ShardClock clock,
    Wallets wallets,
    SettingsRows settings,
    Devices devices,
    Allowances allowances,
    Transfers transfers) {

  void addHandlers(RequestHandlers handlers) {
    handlers.add(ReadSyncState.class, this::readState);
    handlers.add(ReadLegacySyncState.class, this::readLegacyState);
    handlers.add(ReadStatementSources.class, this::readSources);
  }

  private ReadSyncState.Result readState(ReadSyncState query) {
    WalletId wallet = query.wallet();
    WalletProfile profile = wallets.getProfile(wallet);
    DeviceRecord device =
        Arrays.equals(profile.publicKey(), query.publicKey())
            ? null
            : devices.findByKey(wallet, query.publicKey());
    return new ReadSyncState.Result(
        profile,
        device,
        device == null ? allowances.listUsages(wallet) : List.of(),
        format.isAtLeast(EntryFormat.V4) ? computeStatementVersion(wallet) : -1,
        transfers.getShardCount(),
        clock.getTimeMillis(),
        settings.getRestrictions(wallet).blocksSales());
  }

  private ReadLegacySyncState.Result readLegacyState(ReadLegacySyncState query) {
    ReadSyncState.Result state = readState(new ReadSyncState(query.wallet(), query.publicKey()));
    return new ReadLegacySyncState.Result(
        state.profile(),
        state.device(),
        state.allowances(),
        state.transferTotal(),
        state.shardCount(),
        state.timeMillis());
  }

  private ReadStatementSources.Result readSources(ReadStatementSources query) {
    WalletId wallet = query.wallet();
    long version = format.isAtLeast(EntryFormat.V4) ? computeStatementVersion(wallet) : -1;
    return new ReadStatementSources.Result(
        version,
        transfers.creditSources.readSources(wallet.value(), query.heldVersion(), version),
        transfers.getShardCount());
  }

  /**
   * The shard's own outbox counts, so an unload never shows, not even while it is in transit. A
   * release counts, because a restored phone may never have held that allowance.
   */
  private long computeStatementVersion(WalletId wallet) {
    Account account = wallets.getAccount(wallet);
    for (PendingCredits.Credit credit : transfers.readPendingCredits(wallet).credits()) {
      account = account.countTransfer(credit.amount());
    }
    long releasedSerialCount = account.nextSerial() - allowances.countLiveSerials(wallet);
    // The shift keeps the result apart from the plain totals that nodes of release 0.6.0 answer.
    return (account.transferTotal() + (releasedSerialCount << Integer.SIZE)) & Long.MAX_VALUE;
  }
}
