package org.offpay.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.protocol.Allowance;

/** Follows the expiry margin, which is the only field of the policy that a node reads. */
final class PolicyMargin implements Supplier<SetExpiryMargin> {
  private static final JsonMapper MAPPER = new JsonMapper();

  private volatile SetExpiryMargin latest =
      new SetExpiryMargin(0, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS);

  PolicyMargin(DocumentWatcher<byte[]> policy) {
    policy.addListener(content -> readMargin(policy.getCurrent()));
  }

  @Override
  public SetExpiryMargin get() {
    return latest;
  }

  private void readMargin(DocumentWatcher.Versioned<byte[]> policy) {
    try {
      JsonNode margin = MAPPER.readTree(policy.value()).path("expiry_margin_millis");
      latest =
          new SetExpiryMargin(
              policy.version(), margin.asLong(Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "version " + policy.version() + " of the policy is not JSON", e);
    }
  }
}
