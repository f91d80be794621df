package org.offpay.bench;

/** A benchmark that cannot run or finish, as opposed to one that finishes and fails a check. */
public final class BenchmarkException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public BenchmarkException(String message) {
    super(message);
  }

  public BenchmarkException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
