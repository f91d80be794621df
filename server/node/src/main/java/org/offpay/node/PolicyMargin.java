package org.offpay.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.protocol.Allowance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the expiry margin and the controls, the only parts of the policy that a node reads. Until
 * the policy is known, its version is below that of every shard: a restored shard accepts version
 * 0, and a default that is lower than the policy's margin would expire allowances for good.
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
      JsonNode root = MAPPER.readTree(policy.value());
      JsonNode margin = root.path("expiry_margin_millis");
      latest =
          new SetExpiryMargin(
              policy.version(),
              margin.asLong(Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS),
              root.has("controls") ? readControls(root.path("controls")) : null);
    } catch (IOException e) {
      LOGGER.error("Version {} of the policy is not JSON; keeping the margin", policy.version(), e);
    }
  }

  private static ShardControls readControls(JsonNode controls) {
    List<ShardControls.Profile> profiles = new ArrayList<>();
    for (JsonNode profile : controls.path("profiles")) {
      profiles.add(
          new ShardControls.Profile(
              profile.path("name").asText(),
              readLimit(profile, "max_balance"),
              readLimit(profile, "max_escrow"),
              readLimit(profile, "max_payment_amount"),
              readLimit(profile, "max_daily_load")));
    }
    return new ShardControls(
        readLimit(controls, "approval_threshold"), readLimit(controls, "max_deposit"), profiles);
  }

  private static long readLimit(JsonNode parent, String field) {
    return parent.path(field).asLong(ShardControls.UNLIMITED);
  }
}
