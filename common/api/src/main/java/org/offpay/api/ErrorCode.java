package org.offpay.api;

/** The stable error codes. A code's name and HTTP status never change; new codes may be added. */
public enum ErrorCode {
  INVALID_REQUEST(400, "The request is malformed"),
  UNAUTHENTICATED(401, "The credential is missing or not valid"),
  REQUEST_EXPIRED(401, "The request's expiry is in the past or too far ahead"),
  FORBIDDEN(403, "The credential does not permit this request"),
  INVALID_ENROLMENT_CODE(403, "The enrolment code is mistyped, expired or used"),
  WALLET_FROZEN(403, "The operator has frozen the wallet"),
  WALLET_BLOCKED(403, "The wallet is blocked from new allowances"),
  NOT_FOUND(404, "The resource does not exist"),
  UNKNOWN_WALLET(404, "The wallet does not exist"),
  METHOD_NOT_ALLOWED(405, "The path does not support the method"),
  REFERENCE_CONFLICT(409, "The external reference was used with other arguments"),
  ALREADY_ENROLLED(409, "The wallet or device already has a key"),
  STALE_KEY_VERSION(409, "The wallet's key has been replaced"),
  STALE_REQUEST_SEQUENCE(409, "The request sequence has been used"),
  VERSION_CONFLICT(409, "The document is not at the expected version"),
  SNAPSHOT_MISSING(410, "The snapshot is no longer available"),
  FEED_TRUNCATED(410, "The cursor is before the oldest retained record"),
  CURSOR_LOST(410, "The cursor has passed events that a restore lost"),
  REQUEST_TOO_LARGE(413, "The request body exceeds its limit"),
  URI_TOO_LONG(414, "The request line exceeds its limit"),
  INSUFFICIENT_FUNDS(422, "The balance does not cover the amount"),
  LIMIT_EXCEEDED(422, "The amount would exceed a cap"),
  POLICY_VIOLATION(422, "The bank's policy does not permit the request"),
  PAYMENT_NOT_ELIGIBLE(422, "The payment cannot be refunded or compensated"),
  APPROVAL_REQUIRED(428, "The write is undecided until a second person approves it"),
  OVERLOADED(429, "The gateway is overloaded"),
  HEADERS_TOO_LARGE(431, "The request headers exceed their limit"),
  INTERNAL_ERROR(500, "The gateway failed"),
  NOT_IMPLEMENTED(501, "The transfer coding is not supported"),
  WRITE_OPEN(503, "The write may depend on one that a restore lost"),
  UNAVAILABLE(503, "A required part of the cluster is unreachable"),
  HTTP_VERSION_NOT_SUPPORTED(505, "The HTTP version is not supported");

  private final int httpStatus;
  private final String title;

  ErrorCode(int httpStatus, String title) {
    this.httpStatus = httpStatus;
    this.title = title;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public String getTitle() {
    return title;
  }

  /** Returns the value of a problem's {@code code} field. */
  public String getWireName() {
    return ApiJson.formatEnum(this);
  }
}
