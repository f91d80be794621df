package org.offpay.crypto.keyring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RestoreEpoch;

class OfflineRingTest {
  @TempDir private Path directory;
  private Path offline;
  private KeyRing backedUp;
  private int restoreCount;

  @BeforeEach
  void createBank() throws IOException {
    offline = directory.resolve("offline");
    backedUp = KeyFiles.initializeBank(offline, Map.of(), 0);
  }

  @Test
  void restoreBank_rotatedAndRevokedAfterBackup_keepsEveryStatement() throws IOException {
    KeyRingDocument rotated = rotateSigningKey();
    OfflineRing.saveRing(offline, rotated);

    BankKeys keys = restoreBank(backedUp).publicKeys();

    assertThat(keys.getCertificates())
        .containsAll(rotated.decodeRing().publicKeys().getCertificates());
    assertThat(keys.isRevoked(KeyPurpose.SIGNING, 1)).isTrue();
    assertThat(RestoreEpoch.listEpochs(keys)).containsExactly(new RestoreEpoch(102, 5));
  }

  @Test
  void restoreBank_twiceWithoutOfflineRing_reusesNoKeyId() throws IOException {
    Files.delete(offline.resolve("key-ring.json"));

    assertThat(restoreBank(backedUp).getActiveKey(KeyKind.SEALING).id()).isEqualTo(101);
    assertThat(RestoreEpoch.listEpochs(restoreBank(backedUp).publicKeys()))
        .containsExactly(new RestoreEpoch(201, 5));
  }

  @ParameterizedTest
  @CsvSource({"PT10S, PT20S", "PT1H, PT70M", "P1D, PT27H", "P30D, P35D", "P300D, P3000D"})
  void restoreBank_earlierRestoreLeftNoRecord_usesHigherIdsThanItsRotations(
      Duration firstDelay, Duration secondDelay) throws IOException {
    KeyRing first = restoreWithoutRecord(firstDelay);
    KeyRing second = restoreWithoutRecord(secondDelay);

    for (KeyKind kind : List.of(KeyKind.SIGNING, KeyKind.SEALING)) {
      assertThat(second.getActiveKey(kind).id())
          .isBetween(first.getActiveKey(kind).id() + 5, 2_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"PT0S, 101", "PT1H, 771", "P1D, 1032", "P365D, 1515"})
  void restoreBank_backupOfAGivenAge_usesExactIds(Duration delay, int expectedId)
      throws IOException {
    KeyRing restored = restoreWithoutRecord(delay);

    assertThat(restored.getActiveKey(KeyKind.SIGNING).id()).isEqualTo(expectedId);
    assertThat(restored.getActiveKey(KeyKind.SEALING).id()).isEqualTo(expectedId);
  }

  @Test
  void restoreBank_offlineRingOlderThanBackup_usesTheBackups() throws IOException {
    assertThat(
            restoreBank(rotateSigningKey().decodeRing())
                .publicKeys()
                .isRevoked(KeyPurpose.SIGNING, 1))
        .isTrue();
  }

  @Test
  void restoreBank_ringsHaveDiverged_fails() throws IOException {
    OfflineRing.saveRing(offline, rotateSigningKey());
    KeyRing other = rotateSigningKey().decodeRing();

    assertThatThrownBy(() -> restoreBank(other)).hasMessageContaining("keys that the other lacks");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreBank_onlyOneRingHasEnrolmentRevocation_keepsIt(boolean isOfflineOutdated)
      throws IOException {
    KeyRingEditor editor =
        editRing().publishKey(KeyKind.ENROLMENT).activateKey(KeyKind.ENROLMENT, 1);
    KeyRingDocument rotated = new KeyRingDocument(editor.signRing());
    KeyRingDocument revoked =
        new KeyRingDocument(editor.revokeKey(KeyKind.ENROLMENT, 1).signRing());
    OfflineRing.saveRing(offline, isOfflineOutdated ? rotated : revoked);

    assertThat(restoreBank((isOfflineOutdated ? revoked : rotated).decodeRing()).entries())
        .contains(new KeyEntry(KeyKind.ENROLMENT, 1, KeyState.REVOKED, 2));
  }

  @Test
  void restoreBank_offlineRingOfEarlierRestoreLacksAddressKey_keepsIt() throws IOException {
    restoreBank(backedUp);
    KeyRingEditor editor = editRing().publishKey(KeyKind.ADDRESS).activateKey(KeyKind.ADDRESS, 1);

    KeyRing restored = restoreBank(new KeyRingDocument(editor.signRing()).decodeRing());

    assertThat(restored.getActiveKey(KeyKind.ADDRESS).id()).isEqualTo(2);
    assertThat(restored.getActiveKey(KeyKind.SIGNING).id()).isEqualTo(201);
  }

  @Test
  void restoreBank_rehearsalAndThenALostRotation_usesTheBackupsRing() throws IOException {
    new OfflineRing(offline, backedUp.getBankId())
        .restoreBank(
            List.of(backedUp),
            Optional.empty(),
            5,
            10,
            directory.resolve("rehearsal"),
            Map.of(),
            true);

    KeyRing restored = restoreBank(rotateSigningKey().decodeRing());

    assertThat(restored.getActiveKey(KeyKind.SIGNING).id()).isEqualTo(102);
  }

  @Test
  void restoreBank_earlierRestoreLackedARevocation_keepsItAndReusesNoKeyId() throws IOException {
    KeyRing earlier = restoreBank(backedUp);
    OfflineRing.saveRing(offline, rotateSigningKey());

    KeyRing restored = restoreBank(backedUp, Optional.of(earlier));

    assertThat(restored.publicKeys().isRevoked(KeyPurpose.SIGNING, 1)).isTrue();
    assertThat(restored.getActiveKey(KeyKind.SEALING).id()).isEqualTo(201);
  }

  private KeyRing restoreWithoutRecord(Duration delay) throws IOException {
    return new OfflineRing(offline, backedUp.getBankId())
        .restoreBank(
            List.of(backedUp),
            Optional.empty(),
            0,
            delay.toMillis(),
            directory.resolve("offline-" + restoreCount++),
            Map.of(),
            /* isRehearsal= */ true);
  }

  private KeyRingEditor editRing() {
    return KeyRingEditor.editRing(KeyFiles.readOfflineKeys(offline), backedUp);
  }

  private KeyRingDocument rotateSigningKey() {
    return new KeyRingDocument(
        editRing()
            .publishKey(KeyKind.SIGNING)
            .activateKey(KeyKind.SIGNING, 1)
            .revokeKey(KeyKind.SIGNING, 1)
            .signRing());
  }

  private KeyRing restoreBank(KeyRing saved) throws IOException {
    return restoreBank(saved, Optional.empty());
  }

  private KeyRing restoreBank(KeyRing saved, Optional<KeyRing> restoredRing) throws IOException {
    return new OfflineRing(offline, saved.getBankId())
        .restoreBank(
            List.of(saved),
            restoredRing,
            5,
            10,
            directory.resolve("offline-" + restoreCount++),
            Map.of(),
            false);
  }
}
