package org.offpay.gateway.packets;

import java.util.List;
import java.util.function.Supplier;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.protocol.upload.PacketVerifier;

/** Opens packets one by one, and verifies their signatures together with waiting requests'. */
public final class BatchPacketCrypto implements PacketCrypto {
  private final BatchVerifier batchVerifier;
  private final RequestVerifier requestVerifier;
  private final Supplier<SignatureBatch> threadBatch;

  public BatchPacketCrypto(BatchVerifier batchVerifier, RequestVerifier requestVerifier) {
    this.requestVerifier = requestVerifier;
    this.batchVerifier = batchVerifier;
    threadBatch = ThreadLocal.withInitial(batchVerifier::createBatch)::get;
  }

  @Override
  public int getPreferredBatchSize() {
    return batchVerifier.getPreferredBatchSize();
  }

  @Override
  public PacketCheck[] checkPackets(OnlineKeys keys, List<byte[]> packets) {
    PacketVerifier verifier = keys.getPacketVerifier();
    SignatureBatch signatures = threadBatch.get();
    signatures.clear();
    PacketOpening[] openings = new PacketOpening[packets.size()];
    for (int index = 0; index < openings.length; index++) {
      openings[index] = verifier.openPacket(packets.get(index), 0, packets.get(index).length);
      if (openings[index] instanceof Opened opened) {
        // A packet without a ticket has no hint, so the library verifies it.
        signatures.add(
            opened.getPayerKey(),
            verifier.encodeSignedMessage(opened),
            opened.getSignature(),
            opened.hint());
      }
    }
    requestVerifier.verifyPacketBatch(signatures);
    PacketCheck[] checks = new PacketCheck[openings.length];
    int signatureIndex = 0;
    for (int index = 0; index < checks.length; index++) {
      if (!(openings[index] instanceof Opened opened)) {
        checks[index] = (PacketCheck.Rejected) openings[index];
      } else if (signatures.isValid(signatureIndex++)) {
        checks[index] = verifier.checkPayee(opened);
      } else {
        checks[index] =
            PacketVerifier.rejectForged(packets.get(index), 0, packets.get(index).length);
      }
    }
    return checks;
  }
}
