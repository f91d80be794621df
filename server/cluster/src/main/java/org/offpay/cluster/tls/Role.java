package org.offpay.cluster.tls;

import java.util.Arrays;
import java.util.Locale;

/** What the holder of a certificate may do. It is the OU attribute of the certificate's subject. */
public enum Role {
  NODE,
  /** Serves both APIs. */
  GATEWAY,
  /** May send only what the public API needs. */
  PUBLIC_GATEWAY,
  /** Has the rights of {@link #GATEWAY}, and no public listener. */
  BANK_GATEWAY,
  OPERATOR,
  /** May read but not write. */
  AUDITOR;

  public boolean isGateway() {
    return this == GATEWAY || this == PUBLIC_GATEWAY || this == BANK_GATEWAY;
  }

  public static Role parse(String text) {
    for (Role role : values()) {
      if (role.name().equalsIgnoreCase(text)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "role must be one of " + Arrays.toString(values()) + ", got \"" + text + "\"");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
