package org.offpay.crypto.keyring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.protocol.crypto.SecretBytes;

class SecretFilesTest {
  private static final SecretBytes SECRET = SecretBytes.generate(new Random(1));
  private static final String COMPOSED = "caf\u00e9 au lait 27";

  @TempDir private Path directory;

  @Test
  void readSecret_protectedByPassphrase_needsThatPassphraseInAnyNormalForm() throws IOException {
    Path file = directory.resolve("root-key.json");
    SecretFiles.writeProtected(file, SECRET, COMPOSED, null);

    assertThat(Files.readString(file))
        .doesNotContain(Base64.getEncoder().encodeToString(SECRET.exposeBytes()));
    assertThat(KeyFiles.hasPlainRootKey(directory)).isFalse();
    assertThat(
            SecretFiles.readSecret(file, () -> Normalizer.normalize(COMPOSED, Normalizer.Form.NFD)))
        .isEqualTo(SECRET);
    assertThatThrownBy(() -> SecretFiles.readSecret(file, () -> COMPOSED + " "))
        .hasMessageContaining("the passphrase is wrong");
  }

  @Test
  void writeProtected_shortPassphraseOrMissingToken_leavesTheFile() throws IOException {
    Path file = directory.resolve("wrapping-key.json");
    SecretFiles.writeSecret(file, SECRET);

    assertThatThrownBy(() -> SecretFiles.writeProtected(file, SECRET, "short", null))
        .hasMessageContaining("at least 12");
    assertThatThrownBy(
            () ->
                SecretFiles.writeProtected(
                    file,
                    SECRET,
                    "1234",
                    new Pkcs11Key(directory.resolve("absent.so").toString(), 0, "offpay")))
        .hasMessageContainingAll("is unchanged", "absent.so");
    assertThat(SecretFiles.readSecret(file)).isEqualTo(SECRET);
  }

  @Test
  void readFirstLine_fileWithWindowsLineEnd_omitsOnlyTheLineEnd() throws IOException {
    assertThat(Passphrases.readFirstLine(Files.writeString(directory.resolve("pin"), " a b \r\n")))
        .isEqualTo(" a b ");
  }
}
