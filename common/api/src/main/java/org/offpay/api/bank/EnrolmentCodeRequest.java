package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** Asks for an enrolment code. */
public record EnrolmentCodeRequest(
    @JsonPropertyDescription("One day by default, at most 30 days.") @Nullable Long lifetimeMillis,
    @JsonPropertyDescription("An added device; absent for the primary key.")
        @Nullable String deviceName) {
  public static final long DEFAULT_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long MAX_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(30);

  public EnrolmentCodeRequest {
    if (deviceName != null) {
      Validation.checkDeviceName("device_name", deviceName);
    }
    checkLifetime(lifetimeMillis);
  }

  static void checkLifetime(@Nullable Long lifetimeMillis) {
    if (lifetimeMillis != null) {
      Protocol.requireRange("lifetime_millis", lifetimeMillis, 1, MAX_LIFETIME_MILLIS);
    }
  }
}
