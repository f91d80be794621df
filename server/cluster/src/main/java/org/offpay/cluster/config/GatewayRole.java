package org.offpay.cluster.config;

import java.util.Locale;
import org.offpay.cluster.tls.Role;

/** Which APIs a gateway serves. Nodes enforce it through the role in the gateway's certificate. */
public enum GatewayRole {
  PUBLIC(Role.PUBLIC_GATEWAY),
  BANK(Role.BANK_GATEWAY),
  BOTH(Role.GATEWAY);

  private final Role certificateRole;

  GatewayRole(Role certificateRole) {
    this.certificateRole = certificateRole;
  }

  public Role getCertificateRole() {
    return certificateRole;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
