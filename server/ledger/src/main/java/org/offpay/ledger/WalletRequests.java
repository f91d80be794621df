package org.offpay.ledger;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.command.WalletDebit;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** Replay protection for the sequenced writes of a wallet's primary key. */
final class WalletRequests {
  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Accounts accounts;

  WalletRequests(RowStore rows, ShardClock clock, Wallets wallets, Accounts accounts) {
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.accounts = accounts;
  }

  record LatestRequest(long sequence, byte[] digest, byte[] reply) {
    boolean matches(VerifiedAuthorization authorization) {
      return sequence == authorization.requestSequence()
          && Arrays.equals(digest, authorization.requestDigest());
    }
  }

  /** Runs {@code operation} unless the command is a retry, which gets the stored reply. */
  <R> R applyOnce(WalletDebit<R> command, Supplier<R> operation) {
    return decideOnce(
        command,
        command.wallet(),
        command.authorization(),
        command.outboxesFlushed(),
        () -> Reply.capture(operation));
  }

  /** Stores the command's refusal unless the write has a reply. */
  <R> R refuse(RecordRefusal<R> command, WalletId wallet, VerifiedAuthorization authorization) {
    return decideOnce(
        command, wallet, authorization, /* outboxesFlushed= */ true, command::refusal);
  }

  @SuppressWarnings("unchecked") // The decision has the command's result type.
  private <R> R decideOnce(
      Command<R> command,
      WalletId wallet,
      VerifiedAuthorization authorization,
      boolean outboxesFlushed,
      Supplier<Reply> decision) {
    requireKeyVersion(wallets.getStanding(wallet).keyVersion(), authorization.keyVersion());
    long sequence = authorization.requestSequence();
    if (sequence <= getLatestSequence(wallet)) {
      LatestRequest latest = getLatest(wallet);
      if (latest.matches(authorization)) {
        return replayReply(command, latest);
      }
      throw new RefusalException(
          RefusalCode.STALE_REQUEST_SEQUENCE,
          "request_sequence must be greater than " + latest.sequence() + ", but is " + sequence);
    }
    requireUnexpired(authorization.expiresAtMillis(), clock);
    Reply reply = decision.get();
    byte[] encodedReply = ShardCodec.encodeReply(reply);
    boolean awaitsFlush =
        !outboxesFlushed
            && reply instanceof Reply.Refusal refusal
            && refusal.code() == RefusalCode.INSUFFICIENT_FUNDS;
    if (!awaitsFlush) {
      resetLatest(wallet, new LatestRequest(sequence, authorization.requestDigest(), encodedReply));
    }
    return (R) Reply.unwrap(reply);
  }

  /** The row has no type, but an allowance and a refund's result never decode as each other. */
  private static <R> R replayReply(Command<R> command, LatestRequest latest) {
    try {
      return ShardCodec.decodeReply(command, latest.reply());
    } catch (IllegalArgumentException otherResultType) {
      throw new RefusalException(
          RefusalCode.STALE_REQUEST_SEQUENCE,
          "request_sequence " + latest.sequence() + " was used for another kind of write");
    }
  }

  /** Usually reads only memory. */
  long getLatestSequence(WalletId wallet) {
    long sequence = accounts.findSequence(wallet.value());
    if (sequence == Accounts.UNKNOWN_SEQUENCE) {
      sequence = getLatest(wallet).sequence();
      accounts.cacheSequence(wallet.value(), sequence);
    }
    return sequence;
  }

  LatestRequest getLatest(WalletId wallet) {
    LatestRequest latest = Rows.read(rows, createKey(wallet), LatestRequest.class);
    return latest == null ? new LatestRequest(0, Table.NO_VALUE, Table.NO_VALUE) : latest;
  }

  /** Replaces the stored write; null starts the sequence again. */
  void resetLatest(WalletId wallet, @Nullable LatestRequest latest) {
    accounts.cacheSequence(wallet.value(), latest == null ? 0 : latest.sequence());
    if (latest == null) {
      rows.delete(createKey(wallet));
    } else {
      rows.put(createKey(wallet), Cbor.encode(latest));
    }
  }

  static void requireUnexpired(long expiresAtMillis, ShardClock clock) {
    if (expiresAtMillis < clock.getTimeMillis()) {
      throw new RefusalException(
          RefusalCode.REQUEST_EXPIRED,
          "the request expired at " + expiresAtMillis + "; the time is " + clock.getTimeMillis());
    }
  }

  static void requireKeyVersion(WalletProfile profile, int expectedVersion) {
    requireKeyVersion(profile.keyVersion(), expectedVersion);
  }

  private static void requireKeyVersion(int keyVersion, int expectedVersion) {
    if (keyVersion != expectedVersion) {
      throw new RefusalException(
          RefusalCode.STALE_KEY_VERSION,
          "the wallet's key version is " + keyVersion + ", not " + expectedVersion);
    }
  }

  private static byte[] createKey(WalletId wallet) {
    return Table.LATEST_REQUEST.createKey(wallet.value());
  }
}
