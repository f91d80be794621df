package org.offpay.api.bank;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.MalformedMessageException;

/** A secret that sets the wallet's key once. Any change of the key invalidates it. */
public record EnrolmentCode(WalletId wallet, String code, long expiresAtMillis) {
  private static final int MIN_CODE_BYTES = 37;

  /** Returns the wallet that {@code code} names after its version byte, unless it is malformed. */
  public static Optional<WalletId> findWallet(String code) {
    try {
      byte[] encoded = ByteText.decodeBase64Url("enrolment code", code.trim());
      return encoded.length < MIN_CODE_BYTES
          ? Optional.empty()
          : Optional.of(new WalletId(ByteBuffer.wrap(encoded).getLong(1)));
    } catch (MalformedMessageException e) {
      return Optional.empty();
    }
  }
}
