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
  AUDITOR,
  /** An auditor that may also register wallets, and manage their keys and devices. */
  SUPPORT,
  /** An auditor that may also deposit, withdraw, transfer and close days. */
  FUNDING,
  /** An auditor that may also change a wallet's status, charge back and compensate. */
  FRAUD,
  /** An auditor that may also change the topology and take backups, but no wallet. */
  INFRASTRUCTURE;

  /** Returns whether a person or a system of the bank has it, and not a server. */
  public boolean isClient() {
    return this != NODE && !isGateway();
  }

  public boolean mayAdministerCluster() {
    return this == OPERATOR || this == INFRASTRUCTURE;
  }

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
