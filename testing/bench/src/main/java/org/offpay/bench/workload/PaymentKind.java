package org.offpay.bench.workload;

/** Whether a generated payment is valid and, if not, why. */
public enum PaymentKind {
  VALID,
  FORGED,
  TAMPERED,
  EXPIRED,
  OVERSPEND,
  SERIAL_CONFLICT,
  GARBAGE;

  /** Returns whether packets of this kind open and carry a signature that verifies. */
  public boolean isIntact() {
    return this != FORGED && this != TAMPERED && this != GARBAGE;
  }
}
