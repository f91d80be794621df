package org.offpay.simulator.phone;

import java.time.Duration;
import java.util.List;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.relay.Relay;
import org.offpay.relay.upload.UploadBackoff;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;

/** A relay's part in one synchronization of its phone's wallet. */
final class RelayCarrier implements OnlineWallet.PacketCarrier {
  /** Takes each upload that got verdicts, once the relay has them. */
  interface Observer {
    void observeUpload(int packetCount, List<Verdict> verdicts);
  }

  private final Relay relay;
  private final Wallet wallet;
  private final Observer observer;
  private int listedCount;
  private int newVerdictCount;
  private Duration retryAfter = Duration.ZERO;

  RelayCarrier(Relay relay, Wallet wallet, Observer observer) {
    this.relay = relay;
    this.wallet = wallet;
    this.observer = observer;
  }

  @Override
  public List<byte[]> listPackets() {
    List<byte[]> packets = relay.listPackets();
    listedCount = packets.size();
    return packets;
  }

  @Override
  public void storeVerdicts(List<Verdict> verdicts, Duration newRetryAfter) {
    retryAfter = newRetryAfter;
    if (!verdicts.isEmpty()) {
      BankKeys keys = wallet.getBankKeys();
      relay.addKeys(keys.getCertificates(), keys.getRevocations());
      newVerdictCount += relay.addVerdicts(verdicts);
      // The wallet may add packets that the relay does not hold.
      observer.observeUpload(Math.max(listedCount, verdicts.size()), verdicts);
    }
    listedCount = 0;
  }

  void updateBackoff(UploadBackoff backoff) {
    backoff.recordUpload(newVerdictCount > 0, retryAfter);
  }
}
