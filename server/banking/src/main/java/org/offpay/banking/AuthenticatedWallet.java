package org.offpay.banking;

import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.request.HttpCall;

/**
 * The sender of an unexpired request that one of the wallet's current keys signed.
 *
 * @param device null for the primary key
 */
public record AuthenticatedWallet(
    SignedRequest request, WalletState state, @Nullable DeviceRecord device) {
  public WalletId getWallet() {
    return request.claims().wallet();
  }

  void requirePrimaryKey(String action) {
    if (device != null) {
      throw new ApiException(ErrorCode.FORBIDDEN, "device " + device.name() + " may not " + action);
    }
  }

  /** Returns whether the shard has answered this sequence, and so will not execute the request. */
  boolean isSequenceUsed() {
    return request.claims().requestSequence() <= state.requestSequence();
  }

  /** Returns what the shard checks again, atomically with the write. */
  VerifiedAuthorization authorizeWrite() {
    Limits.requireRange(
        "request_sequence", request.claims().requestSequence(), 1, Validation.MAX_AMOUNT);
    HttpCall call = request.call();
    byte[] digest =
        Sha256.computeDigest(
            new ByteWriter()
                .writeText(call.method())
                .writeText(call.target())
                .writeBytes(call.body())
                .toBytes());
    return new VerifiedAuthorization(
        state.profile().keyVersion(),
        request.claims().requestSequence(),
        digest,
        request.claims().expiresAtMillis());
  }
}
