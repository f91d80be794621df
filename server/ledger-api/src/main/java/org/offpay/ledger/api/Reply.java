package org.offpay.ledger.api;

import java.util.function.Supplier;

/** The answer to one request: its result or its refusal. */
public sealed interface Reply {
  /** Holds a value of the request's result type. */
  record Success(Object result) implements Reply {}

  /** Holds the cause of a refusal. */
  record Refusal(RefusalCode code, String message) implements Reply {
    public Refusal {
      Limits.requirePresent("code", code);
      Limits.requirePresent("message", message);
    }
  }

  /** Returns the result of {@code reply}, or throws its refusal. */
  static Object unwrap(Reply reply) {
    if (reply instanceof Refusal refusal) {
      throw new RefusalException(refusal.code(), refusal.message());
    }
    return ((Success) reply).result();
  }

  /** Runs {@code operation} and returns its result or the refusal that it throws. */
  static Reply capture(Supplier<?> operation) {
    try {
      return new Success(operation.get());
    } catch (RefusalException refusal) {
      return new Refusal(refusal.getCode(), refusal.getMessage());
    }
  }
}
