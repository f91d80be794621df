package org.offpay.api.wallet;

import org.offpay.api.Validation;
import org.offpay.protocol.WalletKey;

/** Makes {@code publicKey} the key of the code's wallet. It may be repeated with the same key. */
public record EnrolmentRequest(String code, WalletKey publicKey) {
  public EnrolmentRequest {
    Validation.require("code", code);
    Validation.checkKey("public_key", Validation.require("public_key", publicKey));
  }
}
