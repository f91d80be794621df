package org.offpay.bench.http;

import java.net.HttpURLConnection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.ApiCall;
import org.offpay.client.PublicCalls;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/**
 * One connection that sends full requests of new, undecryptable packets without pause, and checks
 * their verdicts. The packets name the current sealing key, so each costs a key agreement.
 */
public final class JunkSender implements RetriedRequest {
  private final BankKeys keys;
  private final Consumer<String> violationListener;
  private final byte[] header;
  private final LongAdder verdictCount;
  private List<byte[]> packets = List.of();

  public JunkSender(BankKeys keys, LongAdder verdictCount, Consumer<String> violationListener) {
    this.keys = keys;
    this.verdictCount = verdictCount;
    this.violationListener = violationListener;
    long nowMillis = System.currentTimeMillis();
    int keyId = keys.findCurrentKey(KeyPurpose.SEALING, nowMillis).orElseThrow().keyId();
    header =
        new PacketHeader(
                keyId,
                new PaymentId(new byte[PaymentId.LENGTH]),
                PacketHeader.computeDropDay(nowMillis))
            .encode();
  }

  @Override
  public ApiCall<?> createCall() {
    packets = Stream.generate(this::createPacket).limit(UploadCodec.MAX_PACKET_COUNT).toList();
    return PublicCalls.uploadPackets(packets);
  }

  /** Never completes. */
  @Override
  public boolean handleAttempt(Attempt attempt) {
    Response response = attempt.response();
    if (response != null && response.status() == HttpURLConnection.HTTP_OK) {
      try {
        checkResults(UploadCodec.decodeResponse(response.body()));
      } catch (MalformedMessageException e) {
        violationListener.accept("a junk request got a malformed response: " + e.getMessage());
      }
    }
    return false;
  }

  @Override
  public void abandon(Attempt lastAttempt) {}

  private byte[] createPacket() {
    byte[] packet = new byte[PacketHeader.PACKET_LENGTH];
    ThreadLocalRandom.current().nextBytes(packet);
    int idEnd = PacketHeader.PAYMENT_ID_OFFSET + PaymentId.LENGTH;
    System.arraycopy(header, 0, packet, 0, PacketHeader.PAYMENT_ID_OFFSET);
    System.arraycopy(header, idEnd, packet, idEnd, header.length - idEnd);
    return packet;
  }

  private void checkResults(List<UploadResult> results) {
    if (results.size() != packets.size()) {
      violationListener.accept(packets.size() + " junk packets got " + results.size() + " results");
      return;
    }
    // Verifying every signature would cost the generator as much CPU as the junk costs the gateway.
    int sampleIndex = ThreadLocalRandom.current().nextInt(results.size());
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof UploadResult.Decided decided) {
        verdictCount.increment();
        checkVerdict(
            packets.get(index), Verdict.decode(decided.encodedVerdict()), index == sampleIndex);
      }
    }
  }

  private void checkVerdict(byte[] packet, Verdict verdict, boolean isSample) {
    if (verdict.outcome() != Outcome.TAMPERED
        || !verdict.subject().equals(PacketDigest.compute(packet))) {
      violationListener.accept(
          "a junk packet got " + verdict.outcome() + " on " + verdict.subject());
    } else if (isSample && !keys.verifySignature(NativeCryptoProvider.INSTANCE, verdict)) {
      violationListener.accept("a junk packet got a verdict whose signature does not verify");
    }
  }
}
