package org.offpay.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.protocol.Allowance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the expiry margin, which is the only field of the policy that a node reads. Until the
 * policy is known, its version is below that of every shard: a restored shard accepts version 0,
 * and a default that is lower than the policy's margin would expire allowances for good.
 */
final class PolicyMargin implements Supplier<SetExpiryMargin> {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolicyMargin.class);
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final long UNKNOWN_VERSION = -1;

  private final Supplier<Optional<Versioned<byte[]>>> confirmedPolicy;
  private long parsedVersion = UNKNOWN_VERSION;
  private SetExpiryMargin latest =
      new SetExpiryMargin(UNKNOWN_VERSION, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS);

  PolicyMargin(Supplier<Optional<Versioned<byte[]>>> confirmedPolicy) {
    this.confirmedPolicy = confirmedPolicy;
  }

  @Override
  public synchronized SetExpiryMargin get() {
    confirmedPolicy
        .get()
        .filter(policy -> policy.version() != parsedVersion)
        .ifPresent(this::readMargin);
    return latest;
  }

  private void readMargin(Versioned<byte[]> policy) {
    parsedVersion = policy.version();
    try {
      JsonNode margin = MAPPER.readTree(policy.value()).path("expiry_margin_millis");
      latest =
          new SetExpiryMargin(
              policy.version(), margin.asLong(Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS));
    } catch (IOException e) {
      LOGGER.error("Version {} of the policy is not JSON; keeping the margin", policy.version(), e);
    }
  }
}
