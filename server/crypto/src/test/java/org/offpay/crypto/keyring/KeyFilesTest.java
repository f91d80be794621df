package org.offpay.crypto.keyring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.keys.KeyPurpose;

class KeyFilesTest {
  @TempDir Path directory;

  @Test
  void initializeBank_thenRestore_givesEveryGatewayTheSameKeysAndNoRootKey() throws IOException {
    Path offline = directory.resolve("offline");
    List<Path> gateways =
        List.of(
            directory.resolve("first"), directory.resolve("second"), directory.resolve("restored"));
    KeyRing ring =
        KeyFiles.initializeBank(
            offline, Map.of("gateway-0", gateways.get(0), "gateway-1", gateways.get(1)), 0);
    KeyRing restored =
        new OfflineRing(offline, ring.getBankId())
            .restoreBank(
                List.of(ring),
                Optional.empty(),
                0,
                0,
                directory.resolve("new-offline"),
                Map.of("gateway-0", gateways.get(2)),
                false);

    assertThat(restored.version()).isZero();
    assertThat(restored.recipients())
        .extracting(Recipient::name)
        .containsExactly("offline", "gateway-0");
    for (Path gateway : gateways) {
      KeyRing stored =
          ConfigCodec.read(gateway.resolve("key-ring.json"), KeyRingDocument.class).decodeRing();
      OnlineKeys keys =
          new OnlineKeys(
              PortableCryptoProvider.INSTANCE, stored, KeyFiles.readWrappingKey(gateway));
      assertThat(requireNonNull(keys.findSigner(1)).key().getPublicKey())
          .isEqualTo(
              ring.publicKeys().findKey(KeyPurpose.SIGNING, 1).orElseThrow().publicKey().toBytes());
      assertThat(gateway.resolve("root-key.json")).doesNotExist();
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(gateway.resolve("wrapping-key.json"))))
          .isEqualTo("rw-------");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"%s!\"", "%s", "{\"%s\": 1}"})
  void readWrappingKey_damagedFile_errorOmitsTheSecret(String valueFormat) throws IOException {
    String secret = "c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0";
    Path file = directory.resolve("wrapping-key.json");
    Files.writeString(
        file, "{\"format_version\": 1, \"secret\": " + valueFormat.formatted(secret) + "}");

    Throwable error = catchThrowable(() -> KeyFiles.readWrappingKey(directory));

    assertThat(error)
        .hasMessageContaining(file.toString())
        .hasMessageNotContaining(secret)
        .hasNoCause();
  }
}
