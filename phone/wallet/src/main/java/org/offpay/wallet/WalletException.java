package org.offpay.wallet;

/** The wallet refused an operation and changed nothing. */
public final class WalletException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Stable causes, from which an app chooses its own text. */
  public enum Code {
    NOT_ENROLLED,
    /** The store belongs to another wallet or bank. */
    ALREADY_ENROLLED,
    /** The device's key is not the one that the bank certified; the phone must enrol again. */
    WRONG_KEY,
    /** A bank key has been revoked or has expired; the wallet must go online. */
    SYNCHRONIZATION_REQUIRED,
    INVALID_REQUEST,
    /** The amount was entered in a currency that the bank has since replaced. */
    CURRENCY_MISMATCH,
    /** No allowance of the bank could pay the amount. */
    AMOUNT_OVER_LIMIT,
    /**
     * An added device cannot load, and refunds only with that right. The bank can also stop sales.
     */
    NOT_PERMITTED,
    UNKNOWN_REQUEST,
    /** A request id or a reference was used before, with other terms or a final result. */
    REQUEST_CONFLICT,
    ALREADY_PAID,
    NO_USABLE_ALLOWANCE,
    INVALID_ACKNOWLEDGEMENT,
    UNKNOWN_PAYMENT,
    /** Another thread or process has an unanswered write at the bank. */
    WRITE_IN_PROGRESS,
    /** The call repeats a completed load whose money is no longer on the phone. */
    ALREADY_LOADED,
    /** The call repeats a load that an enrolment or a restore of the store has interrupted. */
    LOAD_OUTCOME_UNKNOWN
  }

  private final Code code;

  WalletException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
