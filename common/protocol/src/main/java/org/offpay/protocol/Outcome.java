package org.offpay.protocol;

/** What the bank decided about an uploaded packet. */
public enum Outcome {
  SETTLED(1),
  TAMPERED(2),
  FORGED(3),
  UNKNOWN_PAYEE(4),
  RETIRED(5),
  EXPIRED(6),
  SERIAL_CONFLICT(7),
  OVERSPEND(8);

  private static final Outcome[] VALUES = values();

  private final byte code;

  Outcome(int code) {
    this.code = (byte) code;
  }

  /** Returns the byte that represents this outcome in wire and stored formats. */
  public byte getCode() {
    return code;
  }

  /** Returns the outcome that {@code code} represents. */
  public static Outcome fromCode(int code) {
    for (Outcome outcome : VALUES) {
      if (outcome.code == code) {
        return outcome;
      }
    }
    throw new IllegalArgumentException("unknown outcome code " + code);
  }
}
