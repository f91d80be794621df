package org.offpay.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.WalletKey;

class WalletDirectoryTest {
  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void create_afterUnfinishedEnrolments_reusesAKeyOnlyForItsCode(boolean isEnrolled)
      throws IOException {
    if (isEnrolled) {
      Files.createFile(path.resolve("gateways.json"));
    }

    WalletKey firstKey = stageKey("first");

    assertThat(stageKey("second")).isNotEqualTo(firstKey);
    assertThat(stageKey("first")).isEqualTo(firstKey);
    try (WalletDirectory directory = WalletDirectory.create(path, "first")) {
      directory.activateNewKey();
    }
    assertThat(path.toFile().list((parent, name) -> name.startsWith("wallet.key")))
        .containsExactly("wallet.key");
  }

  private WalletKey stageKey(String code) throws IOException {
    try (WalletDirectory directory = WalletDirectory.create(path, code)) {
      return WalletKey.of(directory.getDevice().key());
    }
  }
}
