package org.offpay.gateway.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.gateway.packets.FakeCluster;

class AllowanceServiceTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  @ParameterizedTest
  @CsvSource({"SIGNING, sealing key", "SEALING, signing key"})
  void checkKeyValidity_onlyOneKeyWasRotated_refusesADeadlineAfterTheOthersExpiry(
      KeyKind rotatedKind, String expectedKey, @TempDir Path directory) throws IOException {
    FakeCluster cluster = new FakeCluster(directory);
    cluster.editRing(
        editor -> editor.publishKey(rotatedKind).activateKey(rotatedKind, YEAR_MILLIS));
    cluster.deliverKeys();

    assertThat(AllowanceService.checkKeyValidity(cluster.getKeys(), 2 * YEAR_MILLIS)).isEmpty();
    assertThat(
            AllowanceService.checkKeyValidity(cluster.getKeys(), 2 * YEAR_MILLIS + 1).orElseThrow())
        .contains(expectedKey);
  }
}
