package org.offpay.localcluster.sample;

import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;

/** A registered wallet with its private key. */
public record SampleWallet(String name, WalletId id, PayeeAddress address, SigningKey key) {}
