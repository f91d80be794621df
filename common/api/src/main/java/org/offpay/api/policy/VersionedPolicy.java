package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** A policy and its version. */
public record VersionedPolicy(
    @JsonPropertyDescription("In an update, the version to replace.") long version, Policy policy) {
  /** How many versions an update may skip in the recovery period after a restore. */
  public static final int MAX_LOST_VERSION_COUNT = 100;

  public VersionedPolicy {
    Protocol.requireRange("version", version, 0, Long.MAX_VALUE - 1);
    Validation.require("policy", policy);
  }
}
