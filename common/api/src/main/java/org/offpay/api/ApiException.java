package org.offpay.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.upload.RefusalScope;

/** A refused or failed request: thrown by a gateway's handlers, and again by the client. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int FIRST_SERVER_ERROR = 500;

  private final transient Problem problem;

  private final Duration retryAfter;
  private final @Nullable RefusalScope scope;

  public ApiException(Problem problem) {
    this(problem, Duration.ZERO);
  }

  public ApiException(Problem problem, Duration retryAfter) {
    this(problem, retryAfter, null);
  }

  public ApiException(Problem problem, Duration retryAfter, @Nullable RefusalScope scope) {
    super(problem.code() + ": " + problem.detail());
    this.problem = problem;
    this.retryAfter = retryAfter;
    this.scope = scope;
  }

  public ApiException(ErrorCode code, String detail) {
    this(Problem.of(code, detail));
  }

  public Problem getProblem() {
    return problem;
  }

  /** Returns the response's {@code Retry-After}, or zero. */
  public Duration getRetryAfter() {
    return retryAfter;
  }

  /** Returns what the {@code Retry-After} is for, or null if the response does not say. */
  public @Nullable RefusalScope getScope() {
    return scope;
  }

  /** Returns whether the problem has the code {@code expected}. */
  public boolean hasCode(ErrorCode expected) {
    return problem.hasCode(expected);
  }

  /** Returns whether the result is unknown, so that the same request should be sent again. */
  public boolean isRetryable() {
    return problem.status() == TOO_MANY_REQUESTS || problem.status() >= FIRST_SERVER_ERROR;
  }
}
