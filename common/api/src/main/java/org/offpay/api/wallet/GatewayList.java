package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;

/** The public gateways, as one of them sees them. It is advice, and is not signed. */
public record GatewayList(List<Entry> gateways) {
  /** One gateway. Those behind one load balancer have the same {@code url}. */
  public record Entry(
      int id,
      String url,
      @JsonPropertyDescription("Gateways of one site may fail together.") String site,
      @JsonPropertyDescription("True if it is down, or much slower than the others.")
          boolean avoided) {}

  /** Returns the bit of a gateway in the {@code avoided_gateways} of a sync response. */
  public static long computeMask(int gatewayId) {
    return 1L << (gatewayId % Long.SIZE);
  }

  /** Returns the bits of the gateways that are avoided. */
  public long computeAvoidedMask() {
    return gateways.stream()
        .filter(Entry::avoided)
        .mapToLong(entry -> computeMask(entry.id()))
        .reduce(0, (left, right) -> left | right);
  }
}
