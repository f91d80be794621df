package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DenyList;

/** The answer to a phone that asks for the deny list. */
public record DenyListUpdate(
    @JsonPropertyDescription(
            "The signed list, in base64url. Absent if unchanged or not yet available.")
        @Nullable DenyList denyList) {
  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  public DenyListUpdate {}
}
