package org.offpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.protocol.Allowance;

class PolicyMarginTest {
  private Optional<Versioned<byte[]>> policy = Optional.empty();
  private final PolicyMargin margin = new PolicyMargin(() -> policy);

  @Test
  void get_policyIsNotConfirmedYet_hasNoVersionThatARestoredShardAccepts() {
    assertThat(margin.get().policyVersion()).isNegative();

    setPolicy(3, "{\"expiry_margin_millis\": 259200000}");
    assertThat(margin.get()).isEqualTo(new SetExpiryMargin(3, 259_200_000));
  }

  @Test
  void get_bankHasNoPolicy_returnsTheDefault() {
    setPolicy(0, "");

    assertThat(margin.get())
        .isEqualTo(new SetExpiryMargin(0, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS));
  }

  @Test
  void get_policyIsNotJson_keepsTheMargin() {
    setPolicy(1, "{\"expiry_margin_millis\": 5000}");
    SetExpiryMargin expected = margin.get();

    setPolicy(2, "{");
    assertThat(margin.get()).isEqualTo(expected);
  }

  @Test
  void get_policyHasControls_readsAnAbsentLimitAsUnlimited() {
    setPolicy(
        1,
        "{\"controls\": {\"max_deposit\": 9, \"profiles\": [{\"name\": \"basic\", \"max_escrow\": 0, \"max_daily_load\": 7}]}}");

    long none = ShardControls.UNLIMITED;
    assertThat(margin.get().controls())
        .isEqualTo(
            new ShardControls(
                none, 9, List.of(new ShardControls.Profile("basic", none, 0, none, 7))));
  }

  private void setPolicy(long version, String json) {
    policy = Optional.of(new Versioned<>(version, json.getBytes(UTF_8)));
  }
}
