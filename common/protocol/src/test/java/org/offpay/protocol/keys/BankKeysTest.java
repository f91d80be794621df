package org.offpay.protocol.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.protocol.Examples.CRYPTO;
import static org.offpay.protocol.Examples.KEYS;
import static org.offpay.protocol.Examples.NOW_MILLIS;
import static org.offpay.protocol.Examples.ROOT;
import static org.offpay.protocol.keys.KeyPurpose.SIGNING;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Examples;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;

class BankKeysTest {
  private static final long ROTATION_MILLIS = NOW_MILLIS + 1_000;

  private final BankSigner newSigner =
      new BankSigner(Examples.BANK_ID, 2, CRYPTO.importEd25519Key(Examples.createSecret(20)));
  private final Verdict newReceipt = newSigner.signVerdict(Examples.PAYMENT_ID, Outcome.SETTLED, 1);
  private final BankKeys rotatedKeys =
      KEYS.addKeys(CRYPTO, List.of(certifyNewKey(ROOT, SIGNING)), List.of());

  @Test
  void verifySignature_afterRotation_acceptsBothKeys() {
    assertThat(KEYS.verifySignature(CRYPTO, newReceipt)).isFalse();
    assertThat(rotatedKeys.verifySignature(CRYPTO, newReceipt)).isTrue();
    assertThat(rotatedKeys.verifySignature(CRYPTO, Examples.RECEIPT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-5000, 1", "-1, 1", "0, 2"})
  void findCurrentKey_aroundRotation_returnsNewestStartedKey(long offsetMillis, int expectedKeyId) {
    assertThat(
            rotatedKeys
                .findCurrentKey(SIGNING, ROTATION_MILLIS + offsetMillis)
                .map(KeyCertificate::keyId))
        .contains(expectedKeyId);
  }

  @Test
  void addKeys_certificateAfterItsRevocation_staysRevoked() {
    BankKeys keys =
        KEYS.addKeys(CRYPTO, List.of(), List.of(ROOT.revokeKey(SIGNING, 2)))
            .addKeys(CRYPTO, rotatedKeys.getCertificates(), List.of());

    assertThat(keys.verifySignature(CRYPTO, newReceipt)).isFalse();
    assertThat(keys.findCurrentKey(SIGNING, ROTATION_MILLIS))
        .contains(Examples.SIGNING_CERTIFICATE);
    assertThat(keys.findKey(KeyPurpose.SEALING, 2)).contains(Examples.SEALING_CERTIFICATE);
  }

  @Test
  void addKeys_signedByAnotherRoot_isRefused() {
    RootSigner otherRoot = new RootSigner(CRYPTO.importEd25519Key(Examples.createSecret(21)));

    assertThat(KEYS.tryAddCertificates(CRYPTO, List.of(certifyNewKey(otherRoot, SIGNING))))
        .isEmpty();
    assertThatThrownBy(
            () -> KEYS.addKeys(CRYPTO, List.of(), List.of(otherRoot.revokeKey(SIGNING, 1))))
        .hasMessageContaining("not signed by the root key");
  }

  @Test
  void verifySignature_keyCertifiedForSealing_isInvalid() {
    BankKeys keys =
        KEYS.addKeys(CRYPTO, List.of(certifyNewKey(ROOT, KeyPurpose.SEALING)), List.of());

    assertThat(keys.verifySignature(CRYPTO, newReceipt)).isFalse();
  }

  @Test
  void verifySignature_sameKeyAtAnotherBank_isInvalid() {
    BankSigner otherBank =
        new BankSigner(new BankId(new byte[BankId.LENGTH]), 1, Examples.SIGNER.key());

    assertThat(
            KEYS.verifySignature(CRYPTO, otherBank.signAllowance(Examples.ALLOWANCE.allowance())))
        .isFalse();
  }

  @Test
  void decode_repeatedCertificate_isRefused() {
    byte[] encoded =
        Protocol.startMessage(1)
            .writeBytes(KEYS.getRootKey())
            .writeList(Collections.nCopies(2, Examples.SIGNING_CERTIFICATE), KeyCertificate::encode)
            .writeUint16(0)
            .toBytes();

    assertThatThrownBy(() -> BankKeys.decode(CRYPTO, encoded)).hasMessageContaining("repeats");
  }

  private KeyCertificate certifyNewKey(RootSigner root, KeyPurpose purpose) {
    return root.certifyKey(
        purpose, 2, newSigner.key().getPublicKey(), ROTATION_MILLIS, Examples.NOT_AFTER_MILLIS);
  }
}
