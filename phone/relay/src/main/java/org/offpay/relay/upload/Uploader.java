package org.offpay.relay.upload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.offpay.api.ApiException;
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
  private static final long FIRST_BACKOFF_MILLIS = 500;
  private static final long MAX_BACKOFF_MILLIS = 30_000;

  private final Relay relay;
  private final Uplink uplink;
  private final BatchSizer batches = new BatchSizer();
  private Duration retryAfter = Duration.ZERO;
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
    doubleBackoff();
    List<byte[]> packets = relay.listPackets();
    AtomicInteger verdictCount = new AtomicInteger();
    retryAfter = Duration.ZERO;
    batches.sendAll(packets, batch -> verdictCount.addAndGet(uploadBatch(batch)));
    if (verdictCount.get() > 0 || packets.isEmpty()) {
      backoffMillis = FIRST_BACKOFF_MILLIS;
    }
    return verdictCount.get();
  }

  /**
   * Returns the gateway's {@code Retry-After} plus a uniformly random delay, so that a crowd does
   * not retry in step. Its upper bound doubles with each upload that yields no verdict.
   */
  public Duration drawRetryDelay() {
    return retryAfter.plusMillis((long) (relay.getOptions().random().nextDouble() * backoffMillis));
  }

  /** Lengthens the retry delay after another call to the bank has failed. */
  public void recordFailure(Exception failure) {
    doubleBackoff();
    retryAfter = getRetryAfter(failure);
  }

  private void doubleBackoff() {
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }

  private static Duration getRetryAfter(Exception failure) {
    Throwable cause = failure instanceof ApiException ? failure : failure.getCause();
    return cause instanceof ApiException refusal ? refusal.getRetryAfter() : Duration.ZERO;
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
      retryAfter = getRetryAfter(e);
      throw e;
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
