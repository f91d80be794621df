package org.offpay.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.peer.RelayBundle;

class QrBundlesTest {
  private static final SigningKey KEY =
      PortableCryptoProvider.INSTANCE.importEd25519Key(SecretBytes.generate(new Random(1)));
  private static final RootSigner ROOT = new RootSigner(KEY);

  @Property(seed = "1", tries = 50)
  void splitBundle_anyItemCounts_givesSmallSelfContainedPartsWithEveryItem(
      @ForAll @IntRange(max = 9) int packetCount,
      @ForAll @IntRange(max = 12) int verdictCount,
      @ForAll @IntRange(min = 1, max = 14) int keyCount) {
    RelayBundle bundle =
        new RelayBundle(
            createList(
                packetCount,
                index -> Arrays.copyOf(new byte[] {(byte) index}, PacketHeader.PACKET_LENGTH)),
            createList(verdictCount, index -> signVerdict(index, 1 + index % keyCount)),
            createList(
                keyCount,
                index -> ROOT.certifyKey(KeyPurpose.SIGNING, 1 + index, KEY.getPublicKey(), 0, 1)),
            createList(keyCount - 1, index -> ROOT.revokeKey(KeyPurpose.SEALING, 1 + index)));

    List<RelayBundle> parts = QrBundles.splitBundle(bundle);

    assertThat(parts).flatExtracting(RelayBundle::packets).isEqualTo(bundle.packets());
    assertThat(parts).flatExtracting(RelayBundle::verdicts).isEqualTo(bundle.verdicts());
    assertThat(parts).flatExtracting(RelayBundle::revocations).isEqualTo(bundle.revocations());
    assertThat(parts)
        .flatExtracting(RelayBundle::certificates)
        .hasSameElementsAs(bundle.certificates());
    for (RelayBundle part : parts) {
      assertThat(part.encode()).hasSizeLessThanOrEqualTo(QrBundles.MAX_PART_BYTES);
      for (Verdict verdict : part.verdicts()) {
        assertThat(part.certificates())
            .extracting(KeyCertificate::keyId)
            .contains(verdict.signingKeyId());
      }
    }
  }

  @Property(seed = "1", tries = 20)
  void splitBundle_revocationsAndRestore_repeatsTheLatestWithEachPacket(
      @ForAll @IntRange(min = 1, max = 9) int revocationCount, @ForAll boolean isRestored) {
    List<KeyCertificate> epochs =
        createList(isRestored ? 1 : 0, index -> new RestoreEpoch(101, 5).signStatement(ROOT));
    List<KeyRevocation> revocations =
        createList(revocationCount, index -> ROOT.revokeKey(KeyPurpose.SIGNING, 1 + index));
    List<byte[]> packets = createList(3, index -> new byte[PacketHeader.PACKET_LENGTH]);

    List<RelayBundle> parts =
        QrBundles.splitBundle(new RelayBundle(packets, List.of(), epochs, revocations));

    assertThat(parts).flatExtracting(RelayBundle::packets).isEqualTo(packets);
    assertThat(parts)
        .filteredOn(part -> !part.packets().isEmpty())
        .allSatisfy(
            part -> {
              assertThat(part.revocations()).contains(revocations.get(revocationCount - 1));
              assertThat(part.certificates()).isEqualTo(epochs);
              assertThat(part.encode()).hasSizeLessThanOrEqualTo(QrBundles.MAX_PART_BYTES);
            });
  }

  private static Verdict signVerdict(int index, int keyId) {
    PaymentId payment = new PaymentId(Sha256.computeDigest(new byte[] {(byte) index}));
    return new BankSigner(ROOT.getBankId(), keyId, KEY).signVerdict(payment, Outcome.SETTLED, 1);
  }

  private static <T> List<T> createList(int size, IntFunction<T> createItem) {
    return IntStream.range(0, size).mapToObj(createItem).toList();
  }
}
