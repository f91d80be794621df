package org.offpay.relay.routing;

import java.time.Duration;
import org.offpay.protocol.Protocol;

/**
 * A relay's routing parameters. Relays with different parameters interoperate. journal/routing.md
 * has the comparison behind {@link #DEFAULT}.
 *
 * @param copyBudget how many phones each of payer and payee spreads a packet to, itself included
 * @param renewalInterval an own packet without a verdict gets a new copy budget this often, so that
 *     peers that discard their copies only delay it
 * @param gossipDuration a verdict younger than this goes to every peer; an older one goes only to
 *     peers that hold its packet
 */
public record Routing(
    Forwarding forwarding, int copyBudget, Duration renewalInterval, Duration gossipDuration) {
  public static final Routing DEFAULT =
      new Routing(Forwarding.GRADIENT, 4, Duration.ofHours(2), Duration.ofHours(1));

  /** Every packet and verdict to every peer: the lowest delay, for groups of a few hundred. */
  public static final Routing EPIDEMIC =
      new Routing(
          Forwarding.EPIDEMIC, DEFAULT.copyBudget, DEFAULT.renewalInterval, Duration.ofDays(1));

  private static final int MAX_COPY_BUDGET = 255;

  public Routing {
    Protocol.requireRange("copy budget", copyBudget, 1, MAX_COPY_BUDGET);
    Protocol.requirePositive("renewal interval in milliseconds", renewalInterval.toMillis());
    Protocol.requireRange(
        "gossip duration in milliseconds", gossipDuration.toMillis(), 0, Long.MAX_VALUE);
  }
}
