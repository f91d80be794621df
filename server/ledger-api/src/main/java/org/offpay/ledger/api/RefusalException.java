package org.offpay.ledger.api;

/** A definitive refusal of a request, as opposed to a timeout or an unreachable shard. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final RefusalCode code;
  private final String detail;

  public RefusalException(RefusalCode code, String detail) {
    super(detail, null, false, false);
    this.code = code;
    this.detail = detail;
  }

  public RefusalCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return detail;
  }
}
