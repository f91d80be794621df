package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/**
 * The bank's limits on its own transactions and on tiers of wallets. An absent amount is no limit.
 */
public record Controls(
    @JsonPropertyDescription(
            "A deposit, withdrawal, transfer or chargeback above it needs a second person.")
        @Nullable Long approvalThreshold,
    @Nullable Long maxDeposit,
    @JsonPropertyDescription("The one named default applies to each wallet that has no other.")
        List<LimitProfile> profiles) {
  public static final Controls NONE = new Controls(null, null, List.of());

  private static final int MAX_PROFILE_COUNT = 100;

  public Controls {
    if (approvalThreshold != null) {
      Protocol.requireRange("approval_threshold", approvalThreshold, 0, Validation.MAX_AMOUNT);
    }
    if (maxDeposit != null) {
      Validation.checkAmount("max_deposit", maxDeposit);
    }
    Protocol.requireRange(
        "the length of profiles",
        Validation.require("profiles", profiles).size(),
        0,
        MAX_PROFILE_COUNT);
    Set<String> names = new HashSet<>();
    for (LimitProfile profile : profiles) {
      String name = Validation.require("each item of profiles", profile).name();
      Validation.check(names.add(name), "the names of profiles must differ", name);
    }
  }
}
