package org.offpay.api.bank;

import org.offpay.protocol.WalletId;

/** A secret that sets the wallet's key once. Any change of the key invalidates it. */
public record EnrolmentCode(WalletId wallet, String code, long expiresAtMillis) {}
