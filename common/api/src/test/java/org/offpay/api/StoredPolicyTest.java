package org.offpay.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.StoredPolicy;
import org.offpay.api.policy.StoredPolicy.LostVersions;
import org.offpay.api.policy.VersionedPolicy;

class StoredPolicyTest {
  private final StoredPolicy restored =
      StoredPolicy.createInitial(true).applyRestore(3, 1_000, false);

  @Test
  void applyUpdate_onlyConfirmsTheCurrency_keepsTheLostVersions() {
    assertThat(restored.applyUpdate(new VersionedPolicy(1_000, Policy.DEFAULT, true)))
        .isEqualTo(StoredPolicy.of(Policy.DEFAULT, new LostVersions(3, 1_000), true));
  }

  @Test
  void applyUpdate_changesOnlyTheCurrency_confirmsItUnlessRepeated() {
    Policy yen =
        new Policy(
            new Currency("JPY", 0),
            restored.allowanceLimits(),
            restored.retentionMillis(),
            null,
            true,
            null,
            null);

    assertThat(restored.applyUpdate(new VersionedPolicy(3, yen)).hasConfirmedCurrency()).isFalse();
    assertThat(restored.applyUpdate(new VersionedPolicy(1_000, yen, true)))
        .isEqualTo(StoredPolicy.of(yen, new LostVersions(3, 1_000), true));
  }

  @Test
  void applyRestore_backupInARecoveryPeriod_keepsWhatTheFirstRestoreLeftUndecided() {
    StoredPolicy repeated = restored.applyUpdate(new VersionedPolicy(5, Policy.DEFAULT));

    assertThat(repeated.applyRestore(1_002, 2_000, true))
        .isEqualTo(StoredPolicy.of(Policy.DEFAULT, new LostVersions(6, 2_000), false));
  }
}
