package org.offpay.relay;

import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.Random;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.relay.routing.Forwarding;
import org.offpay.relay.routing.Routing;

/**
 * A relay's parameters, and what it needs from the phone.
 *
 * @param random a {@link SecureRandom} outside simulations
 */
public record RelayOptions(
    Routing routing, RelayLimits limits, CryptoProvider crypto, Clock clock, Random random) {
  /** Returns the default routing and limits, portable cryptography and the system clock. */
  public static RelayOptions createDefault() {
    return new RelayOptions(
        Routing.DEFAULT,
        RelayLimits.DEFAULT,
        PortableCryptoProvider.INSTANCE,
        Clock.systemUTC(),
        new SecureRandom());
  }

  /**
   * Returns the options of a depot, which takes all that its gates hold and returns only verdicts.
   */
  public RelayOptions asDepot() {
    return withLimits(RelayLimits.DEPOT)
        .withRouting(
            new Routing(
                Forwarding.COLLECT,
                routing.copyBudget(),
                routing.renewalInterval(),
                Duration.ZERO));
  }

  public RelayOptions withRouting(Routing newRouting) {
    return new RelayOptions(newRouting, limits, crypto, clock, random);
  }

  public RelayOptions withLimits(RelayLimits newLimits) {
    return new RelayOptions(routing, newLimits, crypto, clock, random);
  }
}
