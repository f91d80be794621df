package org.offpay.crypto.keyring;

import java.util.Locale;

/** The life cycle of an online key. Exactly one key of each kind is active. */
public enum KeyState {
  /** Distributed to the gateways, which accept it but do not use it yet. */
  PUBLISHED(1),
  /** Used for everything new. */
  ACTIVE(2),
  /** Replaced. It still opens old packets, reproduces old receipts and verifies old MACs. */
  RETAINED(3),
  /** No longer trusted. A revoked sealing key still opens packets that are being carried. */
  REVOKED(4);

  private final int code;

  KeyState(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
