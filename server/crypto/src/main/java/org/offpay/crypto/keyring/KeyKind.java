package org.offpay.crypto.keyring;

import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.keys.KeyPurpose;

/** The kinds of online keys. Each has its own sequence of key ids, starting at 1. */
public enum KeyKind {
  /** Ed25519: signs verdicts, allowances and payee certificates. */
  SIGNING(1, KeyPurpose.SIGNING),
  /** X25519: opens packets. Tickets and datagram tokens derive from its secret. */
  SEALING(2, KeyPurpose.SEALING),
  /** HMAC: authenticates payee addresses. */
  ADDRESS(3, null),
  /** HMAC: authenticates one-time enrolment codes. */
  ENROLMENT(4, null);

  private final int code;
  private final @Nullable KeyPurpose purpose;

  KeyKind(int code, @Nullable KeyPurpose purpose) {
    this.code = code;
    this.purpose = purpose;
  }

  int getCode() {
    return code;
  }

  /** Returns the purpose in the key's certificate. MAC keys have no certificate. */
  public Optional<KeyPurpose> getPurpose() {
    return Optional.ofNullable(purpose);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
