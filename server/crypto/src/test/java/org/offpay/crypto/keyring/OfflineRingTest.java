package org.offpay.crypto.keyring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  private KeyRingDocument rotateSigningKey() {
    return new KeyRingDocument(
        KeyRingEditor.editRing(KeyFiles.readOfflineKeys(offline), backedUp)
            .publishKey(KeyKind.SIGNING)
            .activateKey(KeyKind.SIGNING, 1)
            .revokeKey(KeyKind.SIGNING, 1)
            .signRing());
  }

  private KeyRing restoreBank(KeyRing saved) throws IOException {
    return new OfflineRing(offline, saved.getBankId())
        .restoreBank(
            List.of(saved), 5, 10, directory.resolve("offline-" + restoreCount++), Map.of());
  }
}
