package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.feed.FeedEvent.Amended.Change;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;

/**
 * Renames, restricts and closes wallets. Each field keeps its latest change, by the time of that
 * change's first answer, so the result does not depend on the order of repetition after a restore.
 */
record Amendments(
    RowStore rows,
    ShardClock clock,
    Wallets wallets,
    SettingsRows settings,
    WalletLimits limits,
    RestoreState restore,
    ExternalTransactions transactions,
    AccountEvents events) {
  /** How far a repeated change may be ahead of the shard's time. */
  private static final long MAX_ADVANCE_MILLIS = 60_000;

  void addHandlers(RequestHandlers handlers) {
    handlers.add(AmendWallet.class, this::amendWallet);
    handlers.add(RecordRefusal.OfAmendment.class, this::recordRefusal);
  }

  private ExternalTransaction amendWallet(AmendWallet command) {
    return requireSameFields(
        command,
        transactions.applyOnce(
            command.wallet(),
            command.amendment().externalReference(),
            ExternalTransaction.Kind.AMENDMENT,
            0,
            () -> applyAmendment(command)));
  }

  private ExternalTransaction recordRefusal(RecordRefusal.OfAmendment refusal) {
    WalletId wallet = refusal.command().wallet();
    Amendment amendment = refusal.command().amendment();
    return requireSameFields(
        refusal.command(),
        transactions.refuse(
            new RecordRefusal.OfTransaction(
                wallet,
                amendment.externalReference(),
                ExternalTransaction.Kind.AMENDMENT,
                0,
                refusal.refusal()),
            amendment.describeWrite(wallet, null)));
  }

  /** Returns the time of the change. */
  private long applyAmendment(AmendWallet command) {
    WalletId wallet = command.wallet();
    Amendment amendment = command.amendment();
    wallets.getStanding(wallet);
    Limits.requireRange(
        "applied_at_millis",
        amendment.appliedAtMillis(),
        0,
        clock.getTimeMillis() + MAX_ADVANCE_MILLIS);
    SettingsRows.Row old = settings.readRow(wallet);
    SettingsRows.ChangeTimes times = old.times();
    long timeMillis =
        amendment.appliedAtMillis() != 0
            ? amendment.appliedAtMillis()
            : Math.max(clock.getTimeMillis(), times.getLatestMillis() + 1);
    // A repeated change of the name may arrive after the erasure that followed it.
    boolean isNameObsolete = amendment.appliedAtMillis() != 0 && old.erasure() != null;
    String name =
        timeMillis > times.nameMillis() && !isNameObsolete ? amendment.displayName() : null;
    String profile = timeMillis > times.profileMillis() ? amendment.limitProfile() : null;
    Boolean blocksSales = timeMillis > times.salesMillis() ? amendment.blocksSales() : null;
    boolean closes = amendment.closes() && !old.restrictions().isClosed();
    if (profile != null && !limits.hasProfile(profile)) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND, "the policy has no limit profile named " + profile);
    }
    if (name != null) {
      settings.requireNotErased(wallet);
      renameWallet(wallet, name);
    }
    SettingsRows.Restrictions next =
        new SettingsRows.Restrictions(
            requireNonNullElse(profile, old.restrictions().limitProfile()),
            requireNonNullElse(blocksSales, old.restrictions().isSalesBlocked()),
            closes || old.restrictions().isClosed());
    settings.writeRow(
        wallet,
        new SettingsRows.Row(
            next,
            new SettingsRows.ChangeTimes(
                name == null ? times.nameMillis() : timeMillis,
                profile == null ? times.profileMillis() : timeMillis,
                blocksSales == null ? times.salesMillis() : timeMillis,
                closes ? timeMillis : times.closureMillis()),
            closes ? restore.getPoint().serialFloor() : old.closureSerialFloor(),
            old.erasure()));
    recordChanges(wallet, old.restrictions(), next);
    rows.put(createArgumentsKey(command), digestFields(amendment));
    return timeMillis;
  }

  private void renameWallet(WalletId wallet, String name) {
    WalletProfile old = wallets.getProfile(wallet);
    if (!old.displayName().equals(name)) {
      wallets.putProfile(
          wallet,
          new WalletProfile(
              old.externalReference(), name, old.publicKey(), old.keyVersion(), old.status()));
      events.recordAmendment(wallet, Change.NAME_CHANGE, "");
    }
  }

  private void recordChanges(
      WalletId wallet, SettingsRows.Restrictions old, SettingsRows.Restrictions next) {
    if (!next.limitProfile().equals(old.limitProfile())) {
      events.recordAmendment(wallet, Change.PROFILE_CHANGE, next.limitProfile());
    }
    if (next.isSalesBlocked() != old.isSalesBlocked()) {
      events.recordAmendment(
          wallet, next.isSalesBlocked() ? Change.SALES_BLOCK : Change.SALES_UNBLOCK, "");
    }
    if (next.isClosed() != old.isClosed()) {
      events.recordAmendment(wallet, Change.CLOSURE, "");
    }
  }

  private ExternalTransaction requireSameFields(AmendWallet command, ExternalTransaction answer) {
    if (answer.repeated()
        && !Arrays.equals(
            rows.get(createArgumentsKey(command)), digestFields(command.amendment()))) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "external_reference %s of wallet %s was already used for another amendment"
              .formatted(command.amendment().externalReference(), command.wallet()));
    }
    return answer;
  }

  private static byte[] digestFields(Amendment amendment) {
    return Arrays.copyOf(
        Sha256.computeDigest(
            Cbor.encode(
                Arrays.asList(
                    amendment.displayName(),
                    amendment.limitProfile(),
                    amendment.blocksSales(),
                    amendment.closes()))),
        Long.BYTES);
  }

  private static byte[] createArgumentsKey(AmendWallet command) {
    return Table.AMENDMENT_ARGUMENTS.createKey(
        command.amendment().externalReference(), command.wallet().value());
  }
}
