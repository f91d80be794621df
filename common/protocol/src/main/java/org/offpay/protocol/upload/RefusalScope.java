package org.offpay.protocol.upload;

import org.jspecify.annotations.Nullable;

/** What lacked the capacity for an upload that got a {@code Retry-After}. */
public enum RefusalScope {
  /** This gateway. Another may serve the phone at once. */
  GATEWAY("gateway", 1),

  /** A shard, for which every gateway waits. This gateway prefers the packets when they return. */
  SHARD("shard", 2);

  /** The HTTP response header that holds {@link #getHeaderValue}. */
  public static final String HEADER = "Offpay-Refusal";

  private final String headerValue;
  private final byte code;

  RefusalScope(String headerValue, int code) {
    this.headerValue = headerValue;
    this.code = (byte) code;
  }

  /** Returns null for an absent or unknown {@code headerValue}. */
  public static @Nullable RefusalScope findByHeader(@Nullable String headerValue) {
    for (RefusalScope scope : values()) {
      if (scope.headerValue.equals(headerValue)) {
        return scope;
      }
    }
    return null;
  }

  /** Returns null for an absent or unknown {@code extension} of a sync response. */
  public static @Nullable RefusalScope findByExtension(byte @Nullable [] extension) {
    for (RefusalScope scope : values()) {
      if (extension != null && extension.length > 0 && extension[0] == scope.code) {
        return scope;
      }
    }
    return null;
  }

  public String getHeaderValue() {
    return headerValue;
  }

  public byte[] encodeExtension() {
    return new byte[] {code};
  }
}
