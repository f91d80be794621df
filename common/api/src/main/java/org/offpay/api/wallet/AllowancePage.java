package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A wallet's allowances in order of serial. */
public record AllowancePage(
    List<AllowanceUsage> allowances,
    @JsonPropertyDescription("Absent on the last page.") @Nullable Long nextSerial) {
  /** An allowance and what the bank has decided under it. */
  public record AllowanceUsage(
      IssuedAllowance allowance,
      long spent,
      int decidedCount,
      @JsonPropertyDescription("Whether the unspent escrow has returned to the balance.")
          boolean released) {}
}
