package org.offpay.cluster.tls;

import java.util.Arrays;
import java.util.Locale;

/** What the holder of a certificate may do. It is the OU attribute of the certificate's subject. */
public enum Role {
  NODE,
  GATEWAY,
  OPERATOR,
  /** May read but not write. */
  AUDITOR;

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
