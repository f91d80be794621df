package org.offpay.gateway.http;

import io.netty.util.AsciiString;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The value of the {@code Date} header, formatted once for each second. Thread-safe. */
final class DateHeader {
  /** RFC_1123_DATE_TIME omits the day's leading zero, which HTTP requires. */
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private record FormattedTime(long epochSecond, AsciiString text) {}

  private static volatile FormattedTime cachedTime =
      new FormattedTime(-1, AsciiString.EMPTY_STRING);

  private DateHeader() {}

  static AsciiString formatTime(long timeMillis) {
    long epochSecond = timeMillis / 1000;
    FormattedTime time = cachedTime;
    if (time.epochSecond() != epochSecond) {
      String text = FORMAT.format(Instant.ofEpochSecond(epochSecond));
      time = new FormattedTime(epochSecond, AsciiString.of(text));
      cachedTime = time;
    }
    return time.text();
  }
}
