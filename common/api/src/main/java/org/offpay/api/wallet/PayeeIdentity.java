package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;

/** A wallet with the certificate that it shows to payers. */
public record PayeeIdentity(
    WalletId wallet,
    String displayName,
    PayeeCertificate certificate,
    @JsonPropertyDescription("Absent for the wallet's primary key.") @Nullable WalletDevice device,
    @JsonPropertyDescription("Only in a sync response: true if the bank allows no new sale.")
        @Nullable Boolean salesBlocked) {
  @JsonCreator
  public PayeeIdentity {}

  public PayeeIdentity(WalletId wallet, String displayName, PayeeCertificate certificate) {
    this(wallet, displayName, certificate, null);
  }

  public PayeeIdentity(
      WalletId wallet,
      String displayName,
      PayeeCertificate certificate,
      @Nullable WalletDevice device) {
    this(wallet, displayName, certificate, device, null);
  }

  public PayeeIdentity withSalesBlocked(boolean isBlocked) {
    return new PayeeIdentity(wallet, displayName, certificate, device, isBlocked ? true : null);
  }
}
