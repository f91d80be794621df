package org.offpay.api.history;

import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.Consistency;
import org.offpay.protocol.DeviceId;

/**
 * The parameters of a statement page.
 *
 * @param cursor the previous page's {@code nextCursor}; null for the first page
 * @param until excludes the records from this cursor on
 * @param fromMillis the earliest booking time
 * @param toMillis the booking time before which the statement ends
 * @param device selects the payments that a device received, their refunds and its refunds
 * @param paymentIdPrefix selects payments by id, with their refunds and compensations; bank API
 *     only
 * @param consistency {@code AVAILABLE} omits the records of unreachable shards; bank API only
 */
public record StatementQuery(
    @Nullable Cursor cursor,
    @Nullable Cursor until,
    int limit,
    @Nullable Long fromMillis,
    @Nullable Long toMillis,
    StatementOrder order,
    @Nullable DeviceId device,
    boolean hasSignedPayments,
    @Nullable String paymentIdPrefix,
    Consistency consistency) {

  /** Returns the query of an unfiltered page, oldest first. */
  public static StatementQuery of(@Nullable Cursor cursor, int limit) {
    return new StatementQuery(
        cursor,
        null,
        limit,
        null,
        null,
        StatementOrder.OLDEST_FIRST,
        null,
        false,
        null,
        Consistency.STRONG);
  }

  public StatementQuery withCursor(@Nullable Cursor next) {
    return new StatementQuery(
        next,
        until,
        limit,
        fromMillis,
        toMillis,
        order,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withUntil(@Nullable Cursor end) {
    return new StatementQuery(
        cursor,
        end,
        limit,
        fromMillis,
        toMillis,
        order,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withTimeRange(@Nullable Long startMillis, @Nullable Long endMillis) {
    return new StatementQuery(
        cursor,
        until,
        limit,
        startMillis,
        endMillis,
        order,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withOrder(StatementOrder newOrder) {
    return new StatementQuery(
        cursor,
        until,
        limit,
        fromMillis,
        toMillis,
        newOrder,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withDevice(@Nullable DeviceId id) {
    return new StatementQuery(
        cursor,
        until,
        limit,
        fromMillis,
        toMillis,
        order,
        id,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withSignedPayments() {
    return new StatementQuery(
        cursor,
        until,
        limit,
        fromMillis,
        toMillis,
        order,
        device,
        true,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withLimit(int newLimit) {
    return new StatementQuery(
        cursor,
        until,
        newLimit,
        fromMillis,
        toMillis,
        order,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        consistency);
  }

  public StatementQuery withPaymentIdPrefix(String prefix) {
    return new StatementQuery(
        cursor,
        until,
        limit,
        fromMillis,
        toMillis,
        order,
        device,
        hasSignedPayments,
        prefix,
        consistency);
  }

  public StatementQuery withConsistency(Consistency newConsistency) {
    return new StatementQuery(
        cursor,
        until,
        limit,
        fromMillis,
        toMillis,
        order,
        device,
        hasSignedPayments,
        paymentIdPrefix,
        newConsistency);
  }
}
