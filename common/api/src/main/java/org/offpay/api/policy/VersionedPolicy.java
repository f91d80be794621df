package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** A policy and its version. */
public record VersionedPolicy(
    @JsonPropertyDescription("In an update, the version to replace.") long version, Policy policy) {
  public VersionedPolicy {
    Protocol.requireRange("version", version, 0, Long.MAX_VALUE - 1);
    Validation.require("policy", policy);
  }
}
