package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;

/**
 * What the gateway verified about a wallet's signed write.
 *
 * @param keyVersion the version of the key that verified the signature
 * @param requestSequence greater than that of the wallet's previous write; a new key starts at 1
 * @param requestDigest identifies the operation and its arguments, without expiry or signature, so
 *     that a retry may be signed again
 */
public record VerifiedAuthorization(
    int keyVersion, long requestSequence, byte[] requestDigest, long expiresAtMillis) {
  public VerifiedAuthorization {
    Limits.requireRange("request_sequence", requestSequence, 1, Long.MAX_VALUE);
    Limits.requireLength("request_digest", requestDigest, Limits.DIGEST_LENGTH);
  }
}
