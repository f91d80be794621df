package org.offpay.gateway.sync;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import javax.crypto.Cipher;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.peers.GatewayAdvice;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.TokenKeys;

/** Decrypts datagrams and encrypts their answers, on one thread. It keeps no state for a phone. */
final class DatagramResponder {
  private enum Handling {
    ACCEPTED,
    /** Another gateway asks for this one's status. */
    PROBE,
    /** Answered with a refusal, because the byte budget had no room. */
    REFUSED,
    /** Dropped: not of this protocol, under an unknown or revoked key, or not authentic. */
    UNDECRYPTABLE,
    /** Dropped: authentic, but not a valid request or too short for its answer. */
    MALFORMED
  }

  private final SyncService service;
  private final ByteBudget budget;
  private final Cipher cipher;
  private final ScheduledExecutorService thread;
  private final SecureRandom random = new SecureRandom();
  private final Map<Handling, Counter> counters = new EnumMap<>(Handling.class);

  /** {@code thread} is the one that calls {@link #handleDatagram}. */
  DatagramResponder(
      SyncService service,
      ByteBudget budget,
      Cipher cipher,
      ScheduledExecutorService thread,
      MeterRegistry registry) {
    this.service = service;
    this.budget = budget;
    this.cipher = cipher;
    this.thread = thread;
    for (Handling handling : Handling.values()) {
      counters.put(
          handling,
          Counter.builder("offpay.gateway.datagrams")
              .description("Received datagrams")
              .tag("handling", handling.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  /** Gives {@code sender} at most one answer, which is no longer than {@code datagram}. */
  void handleDatagram(byte[] datagram, Consumer<byte[]> sender) {
    Objects.requireNonNull(counters.get(admitDatagram(datagram, sender))).increment();
  }

  long getAcceptedCount() {
    return (long) Objects.requireNonNull(counters.get(Handling.ACCEPTED)).count();
  }

  private Handling admitDatagram(byte[] datagram, Consumer<byte[]> sender) {
    TokenKeys keys = service.getKeys().findTokenKeys(DatagramToken.findKeyId(datagram));
    if (keys == null) {
      return Handling.UNDECRYPTABLE;
    }
    DatagramToken token = keys.recoverToken(datagram);
    byte[] plaintext = token.decryptRequest(cipher, datagram);
    if (plaintext == null) {
      return Handling.UNDECRYPTABLE;
    }
    byte[] status =
        GatewayAdvice.isProbe(plaintext) ? service.getAdvice().getEncodedStatus() : null;
    if (status != null) {
      sender.accept(token.encryptResponse(cipher, random, datagram, status));
      return Handling.PROBE;
    }
    SyncRequest request;
    try {
      request = SyncRequest.decode(plaintext);
    } catch (MalformedMessageException e) {
      return Handling.MALFORMED;
    }
    int maxLength = datagram.length - DatagramToken.RESPONSE_OVERHEAD;
    if (request.holdings() != null || SyncResponse.computeMinLength(request) > maxLength) {
      return Handling.MALFORMED;
    }
    Consumer<SyncService.Answer> reply =
        answer -> {
          byte[] response =
              service.createResponse(request, token, answer).shortenTo(maxLength).encode();
          sender.accept(token.encryptResponse(cipher, random, datagram, response));
        };
    ByteBudget.Lease lease =
        budget.tryReserve(
            request.packets().isEmpty() ? WorkClass.READ : WorkClass.UPLOAD, datagram.length);
    if (lease == null) {
      reply.accept(service.refuseRequest(request));
      return Handling.REFUSED;
    }
    service
        .answerRequest(request, token, null, thread)
        .thenAcceptAsync(
            answer -> {
              answer.reads().thenRun(lease::release);
              reply.accept(answer);
            },
            thread);
    return Handling.ACCEPTED;
  }
}
