package org.offpay.gateway.banking;

import org.offpay.ledger.api.command.WalletAuthorization;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.request.HttpCall;

/** The sender of an unexpired request that the wallet's current key signed. */
public record AuthenticatedWallet(SignedRequest request, WalletState state) {
  public WalletId getWallet() {
    return request.claims().wallet();
  }

  /** Returns whether the shard has answered this sequence, and so will not execute the request. */
  boolean isSequenceUsed() {
    return request.claims().requestSequence() <= state.requestSequence();
  }

  /** Returns what the shard checks again, atomically with the write. */
  WalletAuthorization authorizeWrite() {
    HttpCall call = request.call();
    byte[] digest =
        Sha256.computeDigest(
            new ByteWriter()
                .writeText(call.method())
                .writeText(call.target())
                .writeBytes(call.body())
                .toBytes());
    return new WalletAuthorization(
        state.profile().keyVersion(),
        request.claims().requestSequence(),
        digest,
        request.claims().expiresAtMillis());
  }
}
