package org.offpay.ledger;

import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.HeldTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.DecideApproval;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.ListHeldTransactions;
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
  private final WalletLimits limits;
  private final Approvals approvals;

  ExternalTransactions(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      Registrations registrations,
      Feed feed,
      OpenWrites openWrites,
      WalletLimits limits) {
    this.limits = limits;
    approvals = new Approvals(rows, clock, limits);
    this.format = format;
    this.registrations = registrations;
    this.openWrites = openWrites;
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.feed = feed;
  }

  void addHandlers(RequestHandlers handlers) {
    handlers.add(Deposit.class, command -> deposit(command, /* isControlled= */ true));
    handlers.add(Withdraw.class, this::withdraw);
    handlers.add(DecideApproval.class, this::decideApproval);
    handlers.add(ListHeldTransactions.class, approvals::listHeld);
  }

  Approvals getApprovals() {
    return approvals;
  }

  /** Pays for a sale that was validly accepted offline, so no limit and no approval applies. */
  void coverClaim(Deposit command) {
    deposit(command, /* isControlled= */ false);
  }

  private ExternalTransaction deposit(Deposit command, boolean isControlled) {
    WalletId wallet = command.wallet();
    long amount = command.amount();
    return applyOnce(
        wallet,
        command.externalReference(),
        ExternalTransaction.Kind.DEPOSIT,
        amount,
        () -> {
          wallets.getStanding(wallet);
          Attribution approved = null;
          if (isControlled) {
            limits.requireDepositable(wallet, amount);
            approved =
                approvals.requireApproval(
                    wallet,
                    command.externalReference(),
                    ExternalTransaction.Kind.DEPOSIT,
                    amount,
                    null,
                    feed.getAttribution());
          }
          CappedTotal deposits = readNetDeposits();
          deposits.requireRemaining(amount, "deposits to one shard");
          deposits.add(amount);
          wallets.updateAccount(wallet, account -> account.deposit(amount));
          feed.append(
              new FeedEvent.Deposited(
                  clock.getTimeMillis(), wallet, amount, command.externalReference()));
          recordApproval(wallet, approved);
          return clock.getTimeMillis();
        });
  }

  private ExternalTransaction withdraw(Withdraw command) {
    WalletId wallet = command.wallet();
    long amount = command.amount();
    return applyOnce(
        wallet,
        command.externalReference(),
        ExternalTransaction.Kind.WITHDRAWAL,
        amount,
        () -> {
          wallets.getUnfrozenProfile(wallet);
          Attribution approved =
              approvals.requireApproval(
                  wallet,
                  command.externalReference(),
                  ExternalTransaction.Kind.WITHDRAWAL,
                  amount,
                  null,
                  feed.getAttribution());
          wallets.updateAccount(wallet, account -> account.withdraw(amount));
          if (format.isAtLeast(EntryFormat.V6)) {
            CappedTotal deposits = readNetDeposits();
            deposits.add(-Math.min(amount, deposits.total()));
          }
          feed.append(
              new FeedEvent.Withdrawn(
                  clock.getTimeMillis(), wallet, amount, command.externalReference()));
          recordApproval(wallet, approved);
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
          approvals.removeHeld(command.wallet(), command.externalReference());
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
      if ((amount > 0 || kind == ExternalTransaction.Kind.AMENDMENT)
          && format.isAtLeast(EntryFormat.V5)) {
        registrations.replayRefusal(wallet, reference, openWrites);
      }
      ExternalTransaction applied =
          openWrites.runAttempt(
              OpenWrite.ofTransaction(kind, wallet, null, reference, amount),
              () -> new ExternalTransaction(kind, amount, operation.getAsLong(), false));
      rows.put(key, Cbor.encode(applied));
      approvals.removeHeld(wallet, reference);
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

  private void recordApproval(WalletId wallet, @Nullable Attribution approved) {
    if (approved != null) {
      feed.annotateLastRecord(wallet, new EventNote(approved, "", null));
    }
  }

  private DecideApproval.Result decideApproval(DecideApproval command) {
    WalletId wallet = command.wallet();
    String reference = command.externalReference();
    HeldTransaction held = approvals.findHeld(wallet, reference);
    if (held == null) {
      boolean isApplied = rows.get(createKey(wallet, reference)) != null;
      if (!isApplied && rows.get(createRefusalKey(wallet, reference)) == null) {
        throw new RefusalException(
            RefusalCode.NOT_FOUND,
            "no transaction of wallet %s with external_reference %s awaits approval"
                .formatted(wallet, reference));
      }
      return new DecideApproval.Result(null, isApplied);
    }
    Attribution decider = command.attribution();
    if (command.approves()) {
      return new DecideApproval.Result(approvals.approveHeld(held, decider.actor()), false);
    }
    approvals.removeHeld(wallet, reference);
    openWrites.removeWrite(
        OpenWrite.ofTransaction(held.kind(), wallet, null, reference, held.amount()));
    getRefusalRow(wallet, reference, held.kind(), held.amount())
        .writeAnswer(
            new Reply.Refusal(
                RefusalCode.POLICY_VIOLATION,
                decider.actor()
                    + " has rejected this transaction"
                    + (decider.reason().isEmpty() ? "" : ": " + decider.reason())));
    return new DecideApproval.Result(null, false);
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
