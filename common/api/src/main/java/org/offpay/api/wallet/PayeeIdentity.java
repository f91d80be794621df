package org.offpay.api.wallet;

import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;

/** A wallet with the certificate that it shows to payers. */
public record PayeeIdentity(WalletId wallet, String displayName, PayeeCertificate certificate) {}
