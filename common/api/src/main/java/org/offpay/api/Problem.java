package org.offpay.api;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;

/** An RFC 9457 error body. Programs branch on {@code code}; {@code detail} may change. */
public record Problem(
    String type,
    String title,
    int status,
    @JsonPropertyDescription("Stable identifier of the error.") String code,
    String detail,
    @JsonPropertyDescription("The bank's time, when the request's expiry was not acceptable.")
        @Nullable Long bankTimeMillis) {
  public static final String MEDIA_TYPE = "application/problem+json";

  /** Returns the problem for {@code code}; {@code detail} names the cause and the value. */
  public static Problem of(ErrorCode code, String detail) {
    return new Problem(
        "urn:offpay:error:" + code.getWireName(),
        code.getTitle(),
        code.getHttpStatus(),
        code.getWireName(),
        detail,
        null);
  }

  /** Returns a copy that tells a client with a wrong clock the bank's time. */
  public Problem withBankTime(long timeMillis) {
    return new Problem(type, title, status, code, detail, timeMillis);
  }

  /** Returns whether this problem has the code {@code expected}. */
  public boolean hasCode(ErrorCode expected) {
    return expected.getWireName().equals(code);
  }
}
