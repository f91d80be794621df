package org.offpay.nativecrypto;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketVerifier;

/**
 * Measures the cryptography of one new payment: open the packet, verify the payer's signature and
 * sign the receipt. The result is the thread CPU time of the fastest round, so it excludes garbage
 * collection and compilation, and a ratio of server CPU to it is never understated.
 */
public final class CryptoRoofline {
  private static final int PACKETS_PER_ROUND = 500;
  private static final int ROUND_COUNT = 50;
  private static final int KEY_ID = 1;

  private CryptoRoofline() {}

  /** Returns the microseconds of CPU per payment. Runs for about 3 s on the calling thread. */
  public static double measureMicrosPerPayment() {
    CryptoProvider crypto = NativeCryptoProvider.INSTANCE;
    Random random = new Random();
    RootSigner root = new RootSigner(crypto.importEd25519Key(SecretBytes.generate(random)));
    AgreementKey sealingKey = crypto.importX25519Key(SecretBytes.generate(random));
    AddressKey addressKey = new AddressKey(root.getBankId(), KEY_ID, SecretBytes.generate(random));
    var verifier =
        new PacketVerifier(
            crypto, root.getBankId(), Map.of(KEY_ID, sealingKey), Map.of(KEY_ID, addressKey));
    var signer = new BankSigner(root.getBankId(), KEY_ID, root.key());
    var payer =
        new SyntheticPayer(
            root.certifyKey(KeyPurpose.SEALING, KEY_ID, sealingKey.getPublicKey(), 0, 0),
            addressKey);

    List<byte[]> packets =
        Stream.generate(() -> payer.createPacket(0)).limit(PACKETS_PER_ROUND).toList();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long fastestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      packets.forEach(packet -> processPacket(verifier, signer, packet));
      fastestNanos = Math.min(fastestNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return fastestNanos / 1e3 / PACKETS_PER_ROUND;
  }

  private static void processPacket(PacketVerifier verifier, BankSigner signer, byte[] packet) {
    PacketCheck check = verifier.verifyPacket(packet);
    if (!(check instanceof PacketCheck.Verified verified)) {
      throw new IllegalStateException("a valid packet was rejected: " + check);
    }
    signer.signVerdict(verified.paymentId(), Outcome.SETTLED, 1);
  }
}
