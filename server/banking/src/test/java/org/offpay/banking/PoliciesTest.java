package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A restore by release 0.6.0 has kept the backup's version, so the lost ones follow it. */
class PoliciesTest {
  @Test
  void computeUpdateVersion_keptVersion_skipsTheLostOnesOnlyDuringRecovery() {
    assertThat(Policies.computeUpdateVersion(3, true)).isEqualTo(103);
    assertThat(Policies.computeUpdateVersion(3, false)).isEqualTo(3);
  }

  @Test
  void computeUpdateVersion_afterANewUpdate_isTheStoredVersion() {
    long storedVersion = Policies.computeUpdateVersion(0, true) + 1;

    assertThat(Policies.computeUpdateVersion(storedVersion, true)).isEqualTo(storedVersion);
  }
}
