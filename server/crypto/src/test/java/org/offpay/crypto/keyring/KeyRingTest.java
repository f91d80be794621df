package org.offpay.crypto.keyring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyPurpose;

class KeyRingTest {
  private static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private final Random random = new Random(1);
  private final OfflineKeys offlineKeys =
      OfflineKeys.importKeys(SecretBytes.generate(random), SecretBytes.generate(random));
  private final SecretBytes gatewaySecret = SecretBytes.generate(random);
  private byte[] document =
      KeyRingEditor.createRing(offlineKeys, NOW_MILLIS)
          .addRecipient("gateway-0", derivePublicKey(gatewaySecret))
          .signRing();

  @Test
  void publishKey_beforeActivation_isAcceptedButNeitherUsedNorCertified() {
    OnlineKeys keys = editRing(editor -> editor.publishKey(KeyKind.SIGNING));
    assertThat(keys.getRing().version()).isEqualTo(1);
    assertThat(keys.getSigner().keyId()).isEqualTo(1);
    assertThat(keys.findSigner(2)).isNotNull();
    assertThat(keys.findSigner(3)).isNull();
    assertThat(keys.getPublicKeys().findKey(KeyPurpose.SIGNING, 2)).isEmpty();
  }

  @Test
  void publishKey_afterInterruptedRotation_reusesPublishedKey() {
    editRing(editor -> editor.publishKey(KeyKind.SIGNING));
    assertThat(rotateKey(KeyKind.SIGNING).getSigner().keyId()).isEqualTo(2);
  }

  @Test
  void removeRecipient_duringRotation_nextRotationActivatesKeysThatItNeverHad() {
    SecretBytes stolenSecret = SecretBytes.generate(random);
    editRing(editor -> editor.addRecipient("gateway-1", derivePublicKey(stolenSecret)));
    for (KeyKind kind : KeyKind.values()) {
      editRing(editor -> editor.publishKey(kind));
    }
    List<SecretBytes> stolenKeys =
        KeyRing.decode(CRYPTO, document).unwrapSecrets(CRYPTO.importX25519Key(stolenSecret));

    editRing(editor -> editor.removeRecipient("gateway-1"));

    for (KeyKind kind : KeyKind.values()) {
      KeyRing ring = rotateKey(kind).getRing();
      int index = ring.entries().indexOf(ring.getActiveKey(kind));
      assertThat(ring.unwrapSecrets(offlineKeys.wrappingKey()).get(index)).isNotIn(stolenKeys);
    }
  }

  @Test
  void activateKey_signing_keepsOldReceiptsIdentical() {
    Verdict receipt = signReceipt(openRing(gatewaySecret), 1);
    OnlineKeys keys = rotateKey(KeyKind.SIGNING);
    assertThat(signReceipt(keys, 1)).isEqualTo(receipt);
    assertThat(keys.getPublicKeys().verifySignature(CRYPTO, receipt)).isTrue();
    assertThat(keys.getPublicKeys().verifySignature(CRYPTO, signReceipt(keys, 2))).isTrue();
  }

  @Test
  void revokeKey_signing_reissuesUnderOneReplacementAcrossRotations() {
    Verdict original = signReceipt(rotateKey(KeyKind.SIGNING), 1);
    OnlineKeys keys = editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 1));
    Verdict reissued = signReceipt(keys, 1);
    assertThat(keys.getPublicKeys().verifySignature(CRYPTO, original)).isFalse();
    assertThat(keys.getPublicKeys().verifySignature(CRYPTO, reissued)).isTrue();
    assertThat(signReceipt(rotateKey(KeyKind.SIGNING), 1)).isEqualTo(reissued);
    assertThat(signReceipt(editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 1)), 1))
        .isEqualTo(reissued);
    assertThat(
            signReceipt(editRing(editor -> editor.revokeKey(KeyKind.SIGNING, 2)), 1).signingKeyId())
        .isEqualTo(3);
  }

  @Test
  void revokeKey_enrolment_stopsAcceptingIt() {
    SecretBytes oldKey = openRing(gatewaySecret).getEnrolmentKey();
    assertThat(rotateKey(KeyKind.ENROLMENT).getAcceptedEnrolmentKeys()).hasSize(2).contains(oldKey);
    assertThat(
            editRing(editor -> editor.revokeKey(KeyKind.ENROLMENT, 1)).getAcceptedEnrolmentKeys())
        .hasSize(1)
        .doesNotContain(oldKey);
  }

  @Test
  void revokeKey_activeUnknownOrAddressKey_refuses() {
    rotateKey(KeyKind.ADDRESS);
    assertThatThrownBy(() -> editRing(editor -> editor.revokeKey(KeyKind.SEALING, 1)))
        .hasMessageContaining("sealing key 1 is active");
    assertThatThrownBy(() -> editRing(editor -> editor.revokeKey(KeyKind.SEALING, 9)))
        .hasMessageContaining("sealing key 9 does not exist");
    assertThatThrownBy(() -> editRing(editor -> editor.revokeKey(KeyKind.ADDRESS, 1)))
        .hasMessageContaining("cannot be revoked");
  }

  @Test
  void open_afterGatewayIsReplaced_succeedsOnlyForNewGateway() {
    SecretBytes newSecret = SecretBytes.generate(random);
    Verdict receipt =
        signReceipt(
            editRing(editor -> editor.addRecipient("gateway-1", derivePublicKey(newSecret))), 1);
    assertThatThrownBy(() -> editRing(editor -> editor.removeRecipient("gateway-0")))
        .hasMessageContaining("no recipient");
    assertThat(signReceipt(openRing(newSecret), 1)).isEqualTo(receipt);
  }

  @Test
  void openRing_olderVersionOrOtherBank_refuses() {
    KeyRingOpener opener = new KeyRingOpener(CRYPTO, gatewaySecret);
    KeyRingDocument older = new KeyRingDocument(document);
    opener.openRing(older);
    OfflineKeys otherKeys =
        OfflineKeys.importKeys(SecretBytes.generate(random), SecretBytes.generate(random));
    byte[] foreign =
        KeyRingEditor.createRing(otherKeys, NOW_MILLIS)
            .addRecipient("gateway-0", derivePublicKey(gatewaySecret))
            .signRing();
    assertThatThrownBy(() -> opener.openRing(new KeyRingDocument(foreign)))
        .hasMessageContaining("of bank " + otherKeys.root().getBankId());
    rotateKey(KeyKind.SIGNING);
    opener.openRing(new KeyRingDocument(document));
    assertThatThrownBy(() -> opener.openRing(older)).hasMessageContaining("at least version 1");
  }

  @Test
  void editRing_otherRootKey_refuses() {
    OfflineKeys otherKeys =
        OfflineKeys.importKeys(SecretBytes.generate(random), SecretBytes.generate(random));
    assertThatThrownBy(() -> KeyRingEditor.editRing(otherKeys, KeyRing.decode(CRYPTO, document)))
        .hasMessageContaining("the root key belongs to bank");
  }

  @Test
  void decode_anyByteDamagedOrTruncated_refuses() {
    for (int index = 0; index < document.length; index++) {
      byte[] damaged = document.clone();
      damaged[index] ^= (byte) (1 << random.nextInt(8));
      for (byte[] encoded : List.of(damaged, Arrays.copyOf(document, index))) {
        assertThatThrownBy(() -> KeyRing.decode(CRYPTO, encoded))
            .isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  private OnlineKeys rotateKey(KeyKind kind) {
    return editRing(editor -> editor.publishKey(kind).activateKey(kind, NOW_MILLIS));
  }

  private OnlineKeys editRing(UnaryOperator<KeyRingEditor> change) {
    document =
        change
            .apply(KeyRingEditor.editRing(offlineKeys, KeyRing.decode(CRYPTO, document)))
            .signRing();
    return openRing(gatewaySecret);
  }

  private OnlineKeys openRing(SecretBytes wrappingSecret) {
    return new OnlineKeys(CRYPTO, KeyRing.decode(CRYPTO, document), wrappingSecret);
  }

  private static Curve25519Key derivePublicKey(SecretBytes wrappingSecret) {
    return new Curve25519Key(CRYPTO.importX25519Key(wrappingSecret).getPublicKey());
  }

  private static Verdict signReceipt(OnlineKeys keys, int keyId) {
    return keys.findSigner(keyId)
        .signVerdict(new PaymentId(new byte[PaymentId.LENGTH]), Outcome.SETTLED, NOW_MILLIS);
  }
}
