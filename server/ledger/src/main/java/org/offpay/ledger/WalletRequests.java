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

  WalletRequests(RowStore rows, ShardClock clock, Wallets wallets) {
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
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

  private <R> R decideOnce(
      Command<R> command,
      WalletId wallet,
      VerifiedAuthorization authorization,
      boolean outboxesFlushed,
      Supplier<Reply> decision) {
    requireKeyVersion(wallets.getProfile(wallet), authorization.keyVersion());
    LatestRequest latest = getLatest(wallet);
    long sequence = authorization.requestSequence();
    if (latest.matches(authorization)) {
      return replayReply(command, latest);
    }
    if (sequence <= latest.sequence()) {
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
      rows.put(
          createKey(wallet),
          Cbor.encode(new LatestRequest(sequence, authorization.requestDigest(), encodedReply)));
    }
    return ShardCodec.decodeReply(command, encodedReply);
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

  LatestRequest getLatest(WalletId wallet) {
    LatestRequest latest = Rows.read(rows, createKey(wallet), LatestRequest.class);
    return latest == null ? new LatestRequest(0, Table.NO_VALUE, Table.NO_VALUE) : latest;
  }

  /** Replaces the stored write with that of another key; null starts the sequence again. */
  void resetLatest(WalletId wallet, @Nullable LatestRequest latest) {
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
    if (profile.keyVersion() != expectedVersion) {
      throw new RefusalException(
          RefusalCode.STALE_KEY_VERSION,
          "the wallet's key version is " + profile.keyVersion() + ", not " + expectedVersion);
    }
  }

  private static byte[] createKey(WalletId wallet) {
    return Table.LATEST_REQUEST.createKey(wallet.value());
  }
}
