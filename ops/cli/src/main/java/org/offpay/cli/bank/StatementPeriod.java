package org.offpay.cli.bank;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import org.offpay.api.Validation;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.snapshot.Snapshot;

/**
 * The days that a statement covers.
 *
 * @param entries selects the period's entries, oldest first
 */
record StatementPeriod(
    LocalDate firstDay,
    LocalDate lastDay,
    ZoneId zone,
    long fromMillis,
    long toMillis,
    StatementQuery entries) {
  static StatementPeriod ofBusinessDay(BusinessDay day) {
    LocalDate date = LocalDate.parse(day.date());
    return new StatementPeriod(
        date,
        date,
        ZoneId.of(day.zone()),
        day.fromMillis(),
        day.toMillis(),
        StatementQuery.of(day.startCursor(), Validation.MAX_BATCH_SIZE).withUntil(day.endCursor()));
  }

  /** Ends at {@code snapshot} if {@code lastDay} is not over by then. */
  static StatementPeriod ofCalendarDays(
      LocalDate firstDay, LocalDate lastDay, ZoneId zone, Snapshot snapshot) {
    long fromMillis = Math.max(0, firstDay.atStartOfDay(zone).toInstant().toEpochMilli());
    long endMillis = lastDay.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli();
    long snapshotMillis =
        snapshot.shards().stream().mapToLong(Snapshot.ShardCut::timeMillis).max().orElseThrow();
    if (firstDay.isAfter(lastDay) || fromMillis > snapshotMillis) {
      throw new IllegalArgumentException("--from " + firstDay + " is after --to or after today");
    }
    long toMillis = Math.min(endMillis, snapshotMillis + 1);
    return new StatementPeriod(
        firstDay,
        LocalDate.ofInstant(Instant.ofEpochMilli(toMillis - 1), zone),
        zone,
        fromMillis,
        toMillis,
        StatementQuery.of(null, Validation.MAX_BATCH_SIZE)
            .withTimeRange(fromMillis, toMillis)
            .withUntil(snapshot.feedCursor()));
  }

  boolean isBusinessDay() {
    return entries.cursor() != null;
  }

  /** A business day has another name than the calendar day of its date, which has other entries. */
  String formatName() {
    String first = firstDay.format(DateTimeFormatter.BASIC_ISO_DATE);
    return isBusinessDay() ? first : first + "-" + lastDay.format(DateTimeFormatter.BASIC_ISO_DATE);
  }

  OffsetDateTime toOffsetTime(long timeMillis) {
    return OffsetDateTime.ofInstant(Instant.ofEpochMilli(timeMillis), zone);
  }
}
