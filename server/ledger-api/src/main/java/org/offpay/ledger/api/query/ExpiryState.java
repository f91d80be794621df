package org.offpay.ledger.api.query;

/**
 * The state of a shard's expiry.
 *
 * @param expiryTimeMillis the upload deadlines before this time are enforced
 * @param lagMillis how much later than its margin a deadline is enforced, after outages and stops
 * @param policyVersion the version of the policy that {@code marginMillis} is from
 * @param isStopped whether an operator has stopped expiry
 * @param graceEndMillis the end of a restore's grace period while that stops expiry, or else 0
 */
public record ExpiryState(
    long expiryTimeMillis,
    long lagMillis,
    long marginMillis,
    long policyVersion,
    boolean isStopped,
    long graceEndMillis) {
  public boolean isRunning() {
    return !isStopped && graceEndMillis == 0;
  }
}
