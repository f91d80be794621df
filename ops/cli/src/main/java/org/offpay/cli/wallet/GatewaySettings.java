package org.offpay.cli.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;

/**
 * How a wallet reaches its bank.
 *
 * @param authorities the trusted CA certificates as PEM, or null for the platform's
 */
record GatewaySettings(int version, List<URI> gateways, @Nullable String authorities) {
  static final int VERSION = 1;

  /** Longer than a leader election. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

  GatewaySettings {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "unsupported version " + version + ", expected " + VERSION);
    }
    for (URI gateway : Validation.require("gateways", gateways)) {
      if (!"https".equalsIgnoreCase(gateway.getScheme()) || gateway.getHost() == null) {
        throw new IllegalArgumentException("gateway must be an https:// URL, got " + gateway);
      }
    }
  }

  ApiClient createClient() {
    return new ApiClient(
            gateways,
            authorities == null
                ? ClientTls.trustPlatform()
                : ClientTls.trustAuthorities(authorities.getBytes(UTF_8)))
        .withRetryTimeout(RETRY_TIMEOUT);
  }
}
