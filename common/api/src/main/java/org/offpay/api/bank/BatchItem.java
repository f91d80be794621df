package org.offpay.api.bank;

import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Problem;
import org.offpay.api.Validation;

/** The answer to one item of a batch: exactly one of {@code result} and {@code problem}. */
public record BatchItem<T>(@Nullable T result, @Nullable Problem problem) {
  /** Returns the result, or throws the problem as an {@link ApiException}. */
  public T requireResult() {
    if (problem != null) {
      throw new ApiException(problem);
    }
    return Validation.require("result", result);
  }
}
