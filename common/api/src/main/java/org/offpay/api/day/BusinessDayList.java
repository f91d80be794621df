package org.offpay.api.day;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest closed days, newest first. */
public record BusinessDayList(
    List<BusinessDay> days,
    @JsonPropertyDescription("Absent unless the ledger was restored from a backup.")
        @Nullable LatestRestore restore) {
  /** A restored balance includes what the old cluster paid out, until that is withdrawn again. */
  public record LatestRestore(
      long restoredAtMillis,
      long recoveryEndMillis,
      @JsonPropertyDescription("Whether the bank has confirmed that it repeated the lost payouts.")
          boolean payoutsRepeated) {}

  public BusinessDayList(List<BusinessDay> days) {
    this(days, null);
  }
}
