package org.offpay.relay.upload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.offpay.client.BatchSizer;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.relay.Relay;

/**
 * Uploads a relay's packets and stores the verdicts. It has no thread: the app's scheduler calls
 * {@link #uploadPackets} when coverage returns, and again after {@link #drawRetryDelay} while the
 * relay has packets. One thread at a time may use it.
 */
public final class Uploader {

  private final Relay relay;
  private final Uplink uplink;
  private final BatchSizer batches = new BatchSizer();
  private final UploadBackoff backoff;

  public Uploader(Relay relay, Uplink uplink) {
    this.relay = relay;
    this.uplink = uplink;
    backoff = new UploadBackoff(relay.getOptions().random());
  }

  /**
   * Uploads every packet once, own packets first, and returns the number of new verdicts.
   *
   * @throws IOException if no gateway answered a request; the verdicts of earlier ones are stored
   */
  public int uploadPackets() throws IOException {
    List<byte[]> packets = relay.listPackets();
    AtomicInteger verdictCount = new AtomicInteger();
    try {
      batches.sendAll(packets, batch -> verdictCount.addAndGet(uploadBatch(batch)));
    } catch (IOException e) {
      backoff.recordFailure(e);
      throw e;
    }
    backoff.recordUpload(verdictCount.get() > 0 || packets.isEmpty(), Duration.ZERO);
    return verdictCount.get();
  }

  /** See {@link UploadBackoff#drawDelay}. */
  public Duration drawRetryDelay() {
    return backoff.drawDelay();
  }

  private int uploadBatch(List<byte[]> packets) throws IOException {
    List<Verdict> verdicts;
    try {
      verdicts = UploadResult.decodeVerdicts(uplink.uploadPackets(packets));
      if (verdicts.stream().anyMatch(this::hasUnknownKey)) {
        refreshKeys();
      }
    } catch (MalformedMessageException e) {
      throw new IOException("the gateway's response is malformed: " + e.getMessage(), e);
    }
    relay.recordCoverage();
    return relay.addVerdicts(verdicts);
  }

  private boolean hasUnknownKey(Verdict verdict) {
    return !relay.getBankKeys().findKey(KeyPurpose.SIGNING, verdict.signingKeyId()).isPresent();
  }

  private void refreshKeys() throws IOException {
    BankKeys keys =
        uplink
            .fetchBankInfo()
            .verifyKeys(relay.getOptions().crypto(), relay.getBankKeys().getBankId());
    relay.addKeys(keys.getCertificates(), keys.getRevocations());
  }
}
