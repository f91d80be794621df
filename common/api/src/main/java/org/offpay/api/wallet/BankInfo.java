package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.sync.WalletVersions;

/** What a phone needs to know about its bank. Only {@code keySet} is signed. */
public record BankInfo(
    BankId bankId,
    @JsonPropertyDescription("The root key with its key certificates and revocations.")
        byte[] keySet,
    Currency currency,
    AllowanceLimits allowanceLimits,
    @JsonPropertyDescription("True if this gateway accepts refund_id.") @Nullable Boolean refundIds,
    @JsonPropertyDescription("True if allowances come with sealing tickets.")
        @Nullable Boolean sealingTickets,
    @JsonPropertyDescription("Changes with any other field: the bank_version of a sync message.")
        @Nullable Long version,
    @JsonPropertyDescription(
            "How long after its upload deadline an allowance's escrow returns. Absent means 24 hours.")
        @Nullable Long expiryMarginMillis) {
  @JsonCreator
  public BankInfo {}

  public BankInfo(
      BankId bankId, byte[] keySet, Currency currency, AllowanceLimits allowanceLimits) {
    this(bankId, keySet, currency, allowanceLimits, null, null, null, null);
  }

  /** Returns the bank's current terms, with the version that they determine. */
  public static BankInfo of(
      BankKeys keys,
      Currency currency,
      AllowanceLimits limits,
      @Nullable Boolean sealingTickets,
      @Nullable Long expiryMarginMillis) {
    byte[] keySet = keys.encode();
    BankInfo content =
        new BankInfo(
            keys.getBankId(),
            keySet,
            currency,
            limits,
            true,
            sealingTickets,
            null,
            expiryMarginMillis);
    long version = WalletVersions.computeDigest(ApiJson.write(content)) & Validation.MAX_AMOUNT;
    return new BankInfo(
        keys.getBankId(),
        keySet,
        currency,
        limits,
        true,
        sealingTickets,
        version,
        expiryMarginMillis);
  }

  /** Decodes the key set and verifies that it belongs to the bank that the caller has pinned. */
  public BankKeys verifyKeys(CryptoProvider crypto, BankId pinnedBankId) {
    BankKeys keys = BankKeys.decode(crypto, keySet);
    Validation.check(
        keys.getBankId().equals(pinnedBankId),
        "expected the keys of bank " + pinnedBankId,
        keys.getBankId().toString());
    return keys;
  }
}
