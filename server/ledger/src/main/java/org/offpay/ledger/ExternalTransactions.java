package org.offpay.ledger;

import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The bank's operations on a wallet, each applied once per external reference. */
final class ExternalTransactions {
  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final ShardFormat format;
  private final Registrations registrations;
  private final Feed feed;
  private final OpenWrites openWrites;

  ExternalTransactions(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      Registrations registrations,
      Feed feed,
      OpenWrites openWrites) {
    this.format = format;
    this.registrations = registrations;
    this.openWrites = openWrites;
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.feed = feed;
  }

  ExternalTransaction deposit(Deposit command) {
    WalletId wallet = command.wallet();
    long amount = command.amount();
    return applyOnce(
        wallet,
        command.externalReference(),
        ExternalTransaction.Kind.DEPOSIT,
        amount,
        () -> {
          wallets.getStanding(wallet);
          CappedTotal deposits = readNetDeposits();
          deposits.requireRemaining(amount, "deposits to one shard");
          deposits.add(amount);
          wallets.updateAccount(wallet, account -> account.deposit(amount));
          feed.append(
              new FeedEvent.Deposited(
                  clock.getTimeMillis(), wallet, amount, command.externalReference()));
          return clock.getTimeMillis();
        });
  }

  ExternalTransaction withdraw(Withdraw command) {
    WalletId wallet = command.wallet();
    long amount = command.amount();
    return applyOnce(
        wallet,
        command.externalReference(),
        ExternalTransaction.Kind.WITHDRAWAL,
        amount,
        () -> {
          wallets.getUnfrozenProfile(wallet);
          wallets.updateAccount(wallet, account -> account.withdraw(amount));
          if (format.isAtLeast(EntryFormat.V6)) {
            CappedTotal deposits = readNetDeposits();
            deposits.add(-Math.min(amount, deposits.total()));
          }
          feed.append(
              new FeedEvent.Withdrawn(
                  clock.getTimeMillis(), wallet, amount, command.externalReference()));
          return clock.getTimeMillis();
        });
  }

  /**
   * Runs {@code operation}, which returns the time of {@code change}, unless that has an answer.
   */
  ExternalTransaction changeStatusOnce(SetWalletStatus change, LongSupplier operation) {
    return applyOnce(change.wallet(), change.externalReference(), change.getKind(), 0, operation);
  }

  ExternalTransaction refuse(RecordRefusal.OfTransaction command) {
    return refuse(
        command,
        OpenWrite.ofTransaction(
            command.kind(), command.wallet(), null, command.externalReference(), command.amount()));
  }

  /** After a restore, lists {@code write} instead of storing the refusal. */
  ExternalTransaction refuse(RecordRefusal.OfTransaction command, OpenWrite write) {
    AnswerRow refusal =
        getRefusalRow(
            command.wallet(), command.externalReference(), command.kind(), command.amount());
    return applyOnce(
        command.wallet(),
        command.externalReference(),
        command.kind(),
        command.amount(),
        () -> {
          openWrites.deferRefusal(write, command.refusal());
          return refusal.storeAnswer(command, command.refusal()).timeMillis();
        });
  }

  ExternalTransaction find(FindExternalTransaction query) {
    ExternalTransaction stored =
        Rows.read(
            rows, createKey(query.wallet(), query.externalReference()), ExternalTransaction.class);
    if (stored == null) {
      boolean isRefused =
          rows.get(createRefusalKey(query.wallet(), query.externalReference())) != null;
      throw new RefusalException(
          RefusalCode.NOT_FOUND,
          "wallet "
              + query.wallet()
              + " has no transaction with external_reference "
              + query.externalReference()
              + (isRefused ? "; it was refused and will never be applied" : ""));
    }
    return stored;
  }

  /** {@code operation} returns the time of the transaction. */
  ExternalTransaction applyOnce(
      WalletId wallet,
      String reference,
      ExternalTransaction.Kind kind,
      long amount,
      LongSupplier operation) {
    byte[] key = createKey(wallet, reference);
    ExternalTransaction stored = Rows.read(rows, key, ExternalTransaction.class);
    if (stored == null) {
      getRefusalRow(wallet, reference, kind, amount)
          .replayAnswer(new FindExternalTransaction(wallet, reference));
      if (amount > 0 && format.isAtLeast(EntryFormat.V5)) {
        registrations.replayRefusal(wallet, reference, openWrites);
      }
      ExternalTransaction applied =
          openWrites.runAttempt(
              OpenWrite.ofTransaction(kind, wallet, null, reference, amount),
              () -> new ExternalTransaction(kind, amount, operation.getAsLong(), false));
      rows.put(key, Cbor.encode(applied));
      return applied;
    }
    if (stored.kind() != kind || stored.amount() != amount) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "external_reference "
              + reference
              + " of wallet "
              + wallet
              + " was already used with kind "
              + stored.kind().name().toLowerCase(Locale.ROOT)
              + " and amount "
              + stored.amount());
    }
    return new ExternalTransaction(kind, amount, stored.timeMillis(), true);
  }

  /** Over all shards, these totals bound the money in the cluster. */
  private CappedTotal readNetDeposits() {
    return CappedTotal.read(rows, Table.DEPOSIT_TOTAL.createKey(), Limits.MAX_AMOUNT);
  }

  private AnswerRow getRefusalRow(
      WalletId wallet, String reference, ExternalTransaction.Kind kind, long amount) {
    return new AnswerRow(
        rows, createRefusalKey(wallet, reference), Cbor.encode(List.of(kind, amount)));
  }

  private static byte[] createRefusalKey(WalletId wallet, String reference) {
    return Table.REFUSED_TRANSACTION.createKey(reference, wallet.value());
  }

  private static byte[] createKey(WalletId wallet, String reference) {
    return Table.EXTERNAL_TRANSACTION.createKey(reference, wallet.value());
  }
}
