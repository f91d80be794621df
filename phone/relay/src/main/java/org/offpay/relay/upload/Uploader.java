package org.offpay.relay.upload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
  /** About 80 kB a request. */
  private static final int MAX_BATCH_SIZE = 256;

  private static final int MIN_BATCH_SIZE = 8;
  private static final long FIRST_BACKOFF_MILLIS = 500;
  private static final long MAX_BACKOFF_MILLIS = 30_000;

  private final Relay relay;
  private final Uplink uplink;
  private int batchSize = MAX_BATCH_SIZE;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  public Uploader(Relay relay, Uplink uplink) {
    this.relay = relay;
    this.uplink = uplink;
  }

  /**
   * Uploads every packet once, own packets first, and returns the number of new verdicts.
   *
   * @throws IOException if no gateway answered a request; the verdicts of earlier ones are stored
   */
  public int uploadPackets() throws IOException {
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    List<byte[]> packets = relay.listPackets();
    int verdictCount = 0;
    for (int start = 0; start < packets.size(); ) {
      int end = Math.min(start + batchSize, packets.size());
      verdictCount += uploadBatch(packets.subList(start, end));
      start = end;
    }
    if (verdictCount > 0 || packets.isEmpty()) {
      backoffMillis = FIRST_BACKOFF_MILLIS;
    }
    return verdictCount;
  }

  /**
   * Returns a uniformly random delay, so that a crowd does not retry in step. Its upper bound
   * doubles with each upload that yields no verdict.
   */
  public Duration drawRetryDelay() {
    return Duration.ofMillis((long) (relay.getOptions().random().nextDouble() * backoffMillis));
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
    } catch (IOException e) {
      // A weak signal may still complete a shorter request.
      batchSize = Math.max(MIN_BATCH_SIZE, batchSize / 2);
      throw e;
    }
    batchSize = Math.min(MAX_BATCH_SIZE, 2 * batchSize);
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
