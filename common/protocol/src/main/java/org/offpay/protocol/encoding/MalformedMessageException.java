package org.offpay.protocol.encoding;

/** Bytes or text that do not encode a value of the expected type. */
public final class MalformedMessageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String message) {
    super(message);
  }

  public MalformedMessageException(String message, Throwable cause) {
    super(message, cause);
  }
}
