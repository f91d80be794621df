package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.DocumentConfirmer.KnownDocuments;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.protocol.upload.PacketVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers' part of the packet path: it opens packets and encodes verdicts. It has no state. */
record PacketProcessor(ShardClient client, PacketCrypto crypto, PacketMetrics metrics) {
  private static final Logger logger = LoggerFactory.getLogger(PacketProcessor.class);

  private static final int SIGNATURE_MICROS = 10;

  /**
   * Forgeries in the journal would delay its valid payments, because one leader verifies them all.
   * So the gateway verifies one in this many payments of a shard that is down, and this many after
   * each forgery. An outage without forgeries then costs the other shards little.
   */
  private static final int SAMPLE_INTERVAL = 32;

  /** Gives each entry a payment or a verdict, or neither if opening it has thrown. */
  void openPackets(List<PacketEntry> entries, KnownDocuments known) {
    int unsampledCount = 0;
    for (PacketEntry entry : entries) {
      PacketOpening opening = openPacket(entry, known);
      if (opening instanceof Opened payment
          && isShardDown(PacketCrypto.getShard(payment))
          && (unsampledCount-- > 0 || ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) == 0)
          && !crypto.verifySignature(known.keys(), payment)) {
        opening = rejectForged(entry);
        unsampledCount = SAMPLE_INTERVAL;
      }
      entry.payment = opening instanceof Opened payment ? payment : null;
      entry.verdict = opening instanceof Rejected rejected ? signRejection(known, rejected) : null;
      entry.isProvisional = opening instanceof Rejected rejected && rejected.provisional();
    }
  }

  /** Returns the work of the signatures that the shard has left to this gateway. */
  static long estimateSigningMicros(SignedDecisions answers) {
    long micros = 0;
    for (int index = 0; index < answers.getCount(); index++) {
      micros += answers.getSignerId(index) == SignedDecisions.UNSIGNED ? SIGNATURE_MICROS : 0;
    }
    return micros;
  }

  /** Gives each decided entry its verdict, or marks it as provisional if its key is unknown. */
  void encodeVerdicts(List<PacketEntry> entries, SignedDecisions answers, KnownDocuments known) {
    for (int index = 0; index < entries.size(); index++) {
      PacketEntry entry = entries.get(index);
      long decision = answers.getDecision(index);
      if (decision == SignedDecisions.INVALID_SIGNATURE) {
        entry.verdict = signRejection(known, rejectForged(entry));
      } else if (decision != Decision.DEFERRED && decision != SignedDecisions.REFUSED) {
        PaymentId paymentId = requireNonNull(entry.payment).paymentId();
        entry.verdict = encodeVerdict(answers, index, paymentId, known.keys());
        entry.isProvisional = entry.verdict == null;
      }
    }
  }

  private boolean isShardDown(int shard) {
    return !client.isShardAvailable(shard) || client.isFailingOver(shard);
  }

  private @Nullable PacketOpening openPacket(PacketEntry entry, KnownDocuments known) {
    try {
      return crypto.openPacket(known.keys(), known.shardCount(), entry.packet.bytes());
    } catch (RuntimeException e) {
      // Any phone chooses these bytes, so a defect in their handling must cost only that packet.
      logger.error("Opening a packet failed", e);
      return null;
    }
  }

  /**
   * Uses the node's signature only if it is under the key that {@code keys} prescribe, so a node
   * with an older key ring, or with none, changes no verdict. Returns null if another gateway has
   * proposed the payment under a newer ring.
   */
  private byte @Nullable [] encodeVerdict(
      SignedDecisions answers, int index, PaymentId paymentId, OnlineKeys keys) {
    Decision decision = Decision.unpack(answers.getDecision(index));
    BankSigner signer =
        decision.isRecorded() ? keys.findSigner(decision.signingKeyId()) : keys.getSigner();
    if (signer == null) {
      return null;
    }
    if (signer.keyId() != answers.getSignerId(index)) {
      return signVerdict(signer, paymentId, decision.outcome(), decision.decidedAtMillis());
    }
    metrics.countVerdict(decision.outcome());
    return answers.getVerdict(index, paymentId).encode();
  }

  private static Rejected rejectForged(PacketEntry entry) {
    return PacketVerifier.rejectForged(entry.packet.bytes(), 0, entry.packet.bytes().length);
  }

  private byte[] signRejection(KnownDocuments known, Rejected rejection) {
    return signVerdict(known.keys().getSigner(), rejection.subject(), rejection.outcome(), 0);
  }

  private byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    metrics.countVerdict(outcome);
    metrics.countSignature();
    return crypto.signVerdict(signer, subject, outcome, decidedAtMillis);
  }
}
