package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** A policy and its version. */
public record VersionedPolicy(
    @JsonPropertyDescription("In an update, the version to replace.") long version,
    Policy policy,
    @JsonPropertyDescription(
            "False if a restore may have lost the currency, and otherwise absent. In an update, true confirms the currency.")
        @Nullable Boolean currencyConfirmed) {
  /** How many versions an update may skip in the recovery period after a restore. */
  public static final int MAX_LOST_VERSION_COUNT = 100;

  @JsonCreator
  public VersionedPolicy {
    Protocol.requireRange("version", version, 0, Long.MAX_VALUE - 1);
    Validation.require("policy", policy);
  }

  public VersionedPolicy(long version, Policy policy) {
    this(version, policy, null);
  }
}
