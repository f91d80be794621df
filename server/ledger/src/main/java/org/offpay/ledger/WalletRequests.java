package org.offpay.ledger;

import java.util.Arrays;
import java.util.function.Supplier;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.WalletAuthorization;
import org.offpay.ledger.api.command.WalletDebit;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** Replay protection for a wallet's signed writes, and replacement of the key that signs them. */
final class WalletRequests {
  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;

  WalletRequests(RowStore rows, ShardClock clock, Wallets wallets) {
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
  }

  record LatestRequest(long sequence, byte[] digest, byte[] reply) {}

  /** Runs {@code operation} unless the command is a retry, which gets the stored reply. */
  <R> R applyOnce(WalletDebit<R> command, Supplier<R> operation) {
    WalletAuthorization authorization = command.authorization();
    requireKeyVersion(wallets.getProfile(command.wallet()), authorization.keyVersion());
    LatestRequest latest = getLatest(command.wallet());
    long sequence = authorization.requestSequence();
    if (sequence == latest.sequence()
        && Arrays.equals(authorization.requestDigest(), latest.digest())) {
      return ShardCodec.decodeReply(command, latest.reply());
    }
    if (sequence <= latest.sequence()) {
      throw new RefusalException(
          RefusalCode.STALE_REQUEST_SEQUENCE,
          "request_sequence must be greater than " + latest.sequence() + ", but is " + sequence);
    }
    if (authorization.expiresAtMillis() < clock.getTimeMillis()) {
      throw new RefusalException(
          RefusalCode.REQUEST_EXPIRED,
          "the request expired at "
              + authorization.expiresAtMillis()
              + "; the time is "
              + clock.getTimeMillis());
    }
    Reply reply = Reply.capture(operation);
    byte[] encodedReply = ShardCodec.encodeReply(reply);
    boolean awaitsFlush =
        !command.outboxesFlushed()
            && reply instanceof Reply.Refusal refusal
            && refusal.code() == RefusalCode.INSUFFICIENT_FUNDS;
    if (!awaitsFlush) {
      rows.put(
          createKey(command.wallet()),
          Cbor.encode(new LatestRequest(sequence, authorization.requestDigest(), encodedReply)));
    }
    return ShardCodec.decodeReply(command, encodedReply);
  }

  LatestRequest getLatest(WalletId wallet) {
    LatestRequest latest = Rows.read(rows, createKey(wallet), LatestRequest.class);
    return latest == null ? new LatestRequest(0, Table.NO_VALUE, Table.NO_VALUE) : latest;
  }

  WalletProfile replaceKey(ReplaceKey command) {
    WalletProfile old = wallets.getProfile(command.wallet());
    boolean isSameKey = Arrays.equals(old.publicKey(), command.publicKey());
    if (isSameKey && old.keyVersion() - 1 == command.expectedKeyVersion()) {
      return old;
    }
    requireKeyVersion(old, command.expectedKeyVersion());
    if (!isSameKey) {
      // The holder of the old key may have used the highest sequence.
      rows.delete(createKey(command.wallet()));
    }
    WalletProfile replaced =
        new WalletProfile(
            old.externalReference(),
            old.displayName(),
            command.publicKey(),
            old.keyVersion() + 1,
            old.status());
    wallets.putProfile(command.wallet(), replaced);
    return replaced;
  }

  private static void requireKeyVersion(WalletProfile profile, int expectedVersion) {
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
