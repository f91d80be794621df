package org.offpay.api.day;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletId;

/** Closes a business day. An absent field is that of the previous day. */
public record DayClosing(
    @JsonPropertyDescription("Such as 2027-05-31. It is the idempotency key.") String date,
    @JsonPropertyDescription("Such as Asia/Kolkata. The first day needs it.") @Nullable String zone,
    @JsonPropertyDescription("When the day ends on its date, as HH:MM or HH:MM:SS; at first 24:00.")
        @Nullable String cutOff,
    @JsonPropertyDescription("Transfers to this wallet count as fees.")
        @Nullable WalletId feeWallet) {
  public static final String MIDNIGHT = "24:00";

  public DayClosing {
    checkDate(Validation.require("date", date));
    if (zone != null) {
      Validation.check(
          ZoneId.getAvailableZoneIds().contains(zone),
          "zone must be a time zone such as Asia/Kolkata or UTC",
          zone);
    }
    if (cutOff != null) {
      Validation.check(
          cutOff.matches("(?![0:]+$)([01][0-9]|2[0-3])(:[0-5][0-9]){1,2}|" + MIDNIGHT),
          "cut_off must be a time such as 22:00, after 00:00 and at most 24:00",
          cutOff);
    }
  }

  /** Returns the first instant after the business day {@code day}. */
  public static long computeEndMillis(LocalDate day, String zone, String cutOff) {
    LocalDateTime end =
        cutOff.equals(MIDNIGHT)
            ? day.plusDays(1).atStartOfDay()
            : day.atTime(LocalTime.parse(cutOff));
    return end.atZone(ZoneId.of(zone)).toInstant().toEpochMilli();
  }

  private static void checkDate(String text) {
    String rule = "date must be a day such as 2027-05-31";
    Validation.check(text.matches("2[0-9]{3}-[0-9]{2}-[0-9]{2}"), rule, text);
    try {
      LocalDate.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(rule + ", got '" + text + "'", e);
    }
  }
}
