package org.offpay.api.day;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest closed days, newest first. */
public record BusinessDayList(
    List<BusinessDay> days,
    @JsonPropertyDescription(
            "Only in a recovery period: days that ended by then may have lost payouts.")
        @Nullable Long restoredAtMillis) {
  public BusinessDayList(List<BusinessDay> days) {
    this(days, null);
  }
}
