package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingEditor;
import org.offpay.crypto.keyring.OnlineKeys;

class AllowanceServiceTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  @ParameterizedTest
  @CsvSource({"SIGNING, sealing key", "SEALING, signing key"})
  void checkKeyValidity_onlyOneKeyWasRotated_refusesADeadlineAfterTheOthersExpiry(
      KeyKind rotatedKind, String expectedKey, @TempDir Path directory) throws IOException {
    Path offlineDirectory = directory.resolve("offline");
    Path gatewayDirectory = directory.resolve("gateway");
    KeyRing firstRing =
        KeyFiles.initializeBank(offlineDirectory, Map.of("gateway-0", gatewayDirectory), 0);
    KeyRingEditor editor =
        KeyRingEditor.editRing(KeyFiles.readOfflineKeys(offlineDirectory), firstRing)
            .publishKey(rotatedKind)
            .activateKey(rotatedKind, YEAR_MILLIS);
    OnlineKeys keys =
        new OnlineKeys(
            NativeCryptoProvider.INSTANCE,
            new KeyRingDocument(editor.signRing()).decodeRing(),
            KeyFiles.readWrappingKey(gatewayDirectory));

    assertThat(AllowanceService.checkKeyValidity(keys, 2 * YEAR_MILLIS)).isEmpty();
    assertThat(AllowanceService.checkKeyValidity(keys, 2 * YEAR_MILLIS + 1).orElseThrow())
        .contains(expectedKey);
  }
}
