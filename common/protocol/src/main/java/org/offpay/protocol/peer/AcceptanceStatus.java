package org.offpay.protocol.peer;

/** The result of a payee's offline check. */
public enum AcceptanceStatus {
  ACCEPTED(1, "the payment is accepted"),
  ALREADY_ACCEPTED(2, "the payment was accepted earlier"),
  REQUEST_MISMATCH(3, "the payment's request id, payee or amount differs from the request"),
  REQUEST_ALREADY_PAID(4, "another payment was accepted for the request"),
  INVALID_SIGNATURE(5, "a signature is invalid or its bank key is revoked or expired"),
  OUTSIDE_ALLOWANCE(6, "the allowance does not cover the payment"),
  EXPIRED(7, "the allowance has expired"),
  DOUBLE_SPEND(8, "the payer has reused a serial or exceeded the allowance"),
  PAYER_LIMIT_EXCEEDED(9, "the unsettled amount from this payer would exceed the payee's limit"),
  REQUEST_CANCELLED(10, "the payee has cancelled the request"),
  ALLOWANCE_DENIED(11, "the bank has put the allowance on its deny list");

  private final int code;
  private final String description;

  AcceptanceStatus(int code, String description) {
    this.code = code;
    this.description = description;
  }

  /** Returns whether the payee holds the payment and will upload it. */
  public boolean isAccepted() {
    return this == ACCEPTED || this == ALREADY_ACCEPTED;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the byte that represents this status in wire and stored formats. */
  public int getCode() {
    return code;
  }
}
