package org.offpay.gateway.packets;

import java.util.List;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.upload.PacketCheck;

/** The cryptography of the packet path. Thread-safe. A simulation substitutes its cost. */
public interface PacketCrypto {
  /** Returns how many packets with tickets one call should check. */
  int getPreferredBatchSize();

  /** Applies the gateway's rows of the decision table to each of {@code packets}. */
  PacketCheck[] checkPackets(OnlineKeys keys, List<byte[]> packets);

  default byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    return signer.signVerdict(subject, outcome, decidedAtMillis).encode();
  }
}
