package org.offpay.ledger;

import java.util.List;
import java.util.function.ToLongFunction;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/**
 * Removes the names and free text from a closed wallet's rows. Its money, keys and transactions'
 * references stay, because late payments and repeated requests still need them.
 *
 * @param fundsReader returns a wallet's balance plus its escrow
 */
record Erasures(
    RowStore rows,
    ShardClock clock,
    Wallets wallets,
    SettingsRows settings,
    Registrations registrations,
    Feed feed,
    AccountEvents events,
    ToLongFunction<WalletId> fundsReader) {
  /** Bounds the rows of each table that one command reads under the ledger's lock. */
  static final int MAX_STEP_SIZE = 512;

  private static final List<Table> DEVICE_TABLES =
      List.of(Table.DEVICE_NAME, Table.DECLINE, Table.DEVICE, Table.RESERVED_DEVICE_NAME);

  long eraseWallet(EraseWallet command) {
    WalletId wallet = command.wallet();
    WalletProfile profile = wallets.getProfile(wallet);
    SettingsRows.Row old = settings.readRow(wallet);
    if (!old.restrictions().isClosed() || fundsReader.applyAsLong(wallet) != 0) {
      throw new RefusalException(
          RefusalCode.POLICY_VIOLATION,
          "wallet " + wallet + " must be closed and empty before it is erased");
    }
    // In this order, no key leads to a device that is gone.
    for (Table table : DEVICE_TABLES) {
      List<RowQueue.Item> items = listStep(table, wallet, table.createKey(wallet.value()));
      items.forEach(item -> rows.delete(item.key()));
      if (items.size() == MAX_STEP_SIZE) {
        return command.fromIndex();
      }
    }
    List<RowQueue.Item> notes =
        listStep(
            Table.EVENT_NOTE,
            wallet,
            Table.EVENT_NOTE.createKey(wallet.value(), command.fromIndex()));
    // The erasure's own note says why it was made.
    long endIndex = old.erasure() == null ? Long.MAX_VALUE : old.erasure().archiveIndex();
    notes.stream()
        .filter(note -> Table.getField(note.key(), 1) != endIndex)
        .forEach(this::clearNote);
    if (notes.size() == MAX_STEP_SIZE) {
      return Table.getField(notes.get(notes.size() - 1).key(), 1) + 1;
    }
    if (old.erasure() == null) {
      wallets.putProfile(
          wallet,
          new WalletProfile(
              WalletProfile.formatErasedReference(wallet),
              "",
              profile.publicKey(),
              profile.keyVersion(),
              profile.status()));
      registrations.bypassDirectory(wallet);
      settings.writeRow(
          wallet,
          new SettingsRows.Row(
              old.restrictions(),
              old.times(),
              old.closureSerialFloor(),
              new SettingsRows.Erasure(clock.getTimeMillis(), feed.getState().endPosition())));
      events.recordAmendment(wallet, FeedEvent.Amended.Change.ERASURE, "");
    }
    return EraseWallet.COMPLETE;
  }

  private List<RowQueue.Item> listStep(Table table, WalletId wallet, byte[] fromKey) {
    return Rows.list(
        rows, fromKey, table.createKey(wallet.value() + 1), MAX_STEP_SIZE, RowQueue.Item::new);
  }

  /** Keeps the names of the bank's staff, which the audit needs. */
  private void clearNote(RowQueue.Item row) {
    EventNote note = Cbor.decode(row.value(), EventNote.class);
    EventNote cleared =
        new EventNote(
            new Attribution(note.attribution().actor(), "", note.attribution().approver()),
            "",
            note.chargebackReference());
    if (!cleared.equals(note)) {
      rows.put(row.key(), Cbor.encode(cleared));
    }
  }
}
