package org.offpay.ledger;

import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;

/** The part of a {@link WalletProfile} that every deposit and debit checks. */
record WalletStanding(WalletStatus status, int keyVersion) {
  static WalletStanding of(WalletProfile profile) {
    return new WalletStanding(profile.status(), profile.keyVersion());
  }
}
