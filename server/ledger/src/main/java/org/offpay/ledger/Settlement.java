package org.offpay.ledger;

import static org.offpay.ledger.LiveAllowances.PREFETCH_COUNT;

import java.util.BitSet;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

/** Decides payments. A new payment to another wallet on a live allowance touches only memory. */
final class Settlement {

  private final ShardFormat format;
  private final ShardClock clock;
  private final Wallets wallets;
  private final LiveAllowances live;
  private final Allowances allowances;
  private final Transfers transfers;
  private final Feed feed;
  private final FraudEvidence evidence;
  private final PaymentCounts counts;
  private final WalletLimits limits;
  private final byte[] decodedBytes = new byte[PREFETCH_COUNT * Decision.PAYMENT_LENGTH];
  private final PaymentView decoded = new PaymentView(decodedBytes);
  private final boolean[] omitsAllowance = new boolean[PREFETCH_COUNT];
  private long paymentCount;

  Settlement(
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      LiveAllowances live,
      Allowances allowances,
      Transfers transfers,
      Feed feed,
      FraudEvidence evidence,
      PaymentCounts counts,
      WalletLimits limits,
      long paymentCount) {
    this.format = format;
    this.clock = clock;
    this.wallets = wallets;
    this.live = live;
    this.allowances = allowances;
    this.transfers = transfers;
    this.feed = feed;
    this.evidence = evidence;
    this.counts = counts;
    this.limits = limits;
    this.paymentCount = paymentCount;
  }

  long getPaymentCount() {
    return paymentCount;
  }

  /** Returns the packed decision for each of {@code payments}. */
  long[] decideAll(PaymentDecoder payments) {
    long[] decisions = new long[payments.getCount()];
    for (int start = 0; start < decisions.length; start += PREFETCH_COUNT) {
      decideRange(payments, decisions, start, Math.min(PREFETCH_COUNT, decisions.length - start));
    }
    return decisions;
  }

  /** Reads only the live allowances, so it finds no decision. */
  PaymentScreening screenPayments(PaymentView payments) {
    int count = payments.getCount();
    PaymentScreening screening =
        new PaymentScreening(new BitSet(count), new BitSet(), new BitSet(), new long[count]);
    for (int index = 0; index < count; index++) {
      if (index % PREFETCH_COUNT == 0) {
        live.prefetchRows(payments, index, Math.min(index + PREFETCH_COUNT, count));
      }
      PaymentView payment = payments.moveTo(index);
      AllowanceRow allowance = live.find(payment.getPayer(), payment.getSerial());
      if (allowance == null || allowance.isDecided(payment.getSerial())) {
        screening.possibleCopyIndexes().set(index);
        screening.decidedIndexes().set(index, allowance != null);
      } else if (allowance.matches(payment)) {
        screening.matchingIndexes().set(index);
      }
    }
    return screening;
  }

  /** Returns those of {@code indexes} whose payments are not retired. */
  int[] excludeRetired(PaymentView payments, BitSet indexes) {
    return indexes.stream()
        .filter(
            index -> {
              PaymentView payment = payments.moveTo(index);
              return live.find(payment.getPayer(), payment.getSerial()) != null
                  || !isRetired(payment);
            })
        .toArray();
  }

  private void decideRange(PaymentDecoder payments, long[] decisions, int start, int count) {
    for (int index = 0; index < count; index++) {
      omitsAllowance[index] = payments.readPayment(decodedBytes, index * Decision.PAYMENT_LENGTH);
    }
    live.prefetchRows(decoded, 0, count);
    for (int index = 0; index < count; index++) {
      decisions[start + index] = decide(decoded.moveTo(index), omitsAllowance[index]);
    }
  }

  /** The shard's rows of the decision table. The first match wins. Returns a packed decision. */
  private long decide(PaymentView payment, boolean isAllowanceOmitted) {
    if (!transfers.canReach(payment.getPayee())) {
      return Decision.pack(Outcome.UNKNOWN_PAYEE);
    }
    // A retired allowance is deleted, so only a payment without an allowance can be retired.
    AllowanceRow allowance = allowances.find(payment.getPayer(), payment.getSerial());
    if (allowance == null && isRetired(payment)) {
      return Decision.pack(Outcome.RETIRED);
    }
    if (allowance == null
        || !(isAllowanceOmitted || allowance.matches(payment))
        || payment.getAmount() <= 0) {
      return Decision.pack(Outcome.FORGED);
    }
    if (isAllowanceOmitted) {
      allowance.writeIdAndKey(payment);
    }
    if (payment.getCreatedAtMillis() > allowance.expiresAtMillis) {
      return Decision.pack(Outcome.EXPIRED);
    }
    if (allowance.isDecided(payment.getSerial())) {
      byte[] record = feed.readDecision(payment);
      return payment.hasBodyOf(record)
          ? FeedCodec.getPackedDecision(record)
          : rejectConflict(payment, allowance, record);
    }
    if (clock.getExpiryTimeMillis() > allowance.uploadDeadlineMillis) {
      return Decision.pack(Outcome.EXPIRED);
    }
    return allowance.canPay(payment.getAmount()) || isCoveredUnload(payment, allowance)
        ? settle(payment, allowance)
        : rejectOverspend(payment, allowance);
  }

  /** A payment to the payer's own address is exempt from the limit on one payment. */
  private boolean isCoveredUnload(PaymentView payment, AllowanceRow allowance) {
    return payment.getPayee() == payment.getPayer()
        && payment.getAmount() <= allowance.getUnspent()
        && format.isAtLeast(EntryFormat.V3);
  }

  /** Returns whether the serial is decided or its allowance released, so that it cannot settle. */
  boolean isSerialClosed(PaymentView payment) {
    AllowanceRow allowance = live.find(payment.getPayer(), payment.getSerial());
    return allowance != null
        ? allowance.isDecided(payment.getSerial())
        : payment.getSerial() < wallets.getAccount(new WalletId(payment.getPayer())).nextSerial();
  }

  /** Returns whether {@code signedPayment}, whose serial must be decided, has settled. */
  boolean isSettled(byte[] signedPayment) {
    PaymentView payment = new PaymentView(signedPayment);
    long decision = payment.matchDecision(feed.readDecision(payment));
    return decision != Decision.NONE && Decision.unpack(decision).outcome() == Outcome.SETTLED;
  }

  private boolean isRetired(PaymentView payment) {
    long serial = payment.getSerial();
    return serial >= 0
        && serial < wallets.getAccount(new WalletId(payment.getPayer())).retiredSerial();
  }

  private long settle(PaymentView payment, AllowanceRow allowance) {
    allowance.decide(payment.getSerial(), payment.getAmount());
    transfers.addCredit(payment.getPayee(), payment.getAmount());
    if (payment.getPayee() == payment.getPayer()) {
      // An unload is not money from another wallet, although it arrives as such.
      transfers.countTransfer(new WalletId(payment.getPayer()), -payment.getAmount());
      counts.countUnload();
      limits.recordUnload(new WalletId(payment.getPayer()), payment.getAmount());
    }
    paymentCount++;
    return recordDecision(payment, allowance, Outcome.SETTLED);
  }

  private long rejectOverspend(PaymentView payment, AllowanceRow allowance) {
    allowance.decide(payment.getSerial(), 0);
    evidence.add(allowance, Outcome.OVERSPEND, payment.copySignedPayment(), null);
    return recordDecision(payment, allowance, Outcome.OVERSPEND);
  }

  private long rejectConflict(PaymentView payment, AllowanceRow allowance, byte[] record) {
    evidence.add(
        allowance,
        Outcome.SERIAL_CONFLICT,
        payment.copySignedPayment(),
        FeedCodec.getSignedPayment(record));
    return Decision.pack(Outcome.SERIAL_CONFLICT);
  }

  private long recordDecision(PaymentView payment, AllowanceRow allowance, Outcome outcome) {
    long decision = Decision.pack(outcome, payment.getSigningKeyId(), clock.getTimeMillis());
    live.markDirty(allowance);
    feed.appendPayment(payment, allowance, decision, outcome == Outcome.SETTLED);
    return decision;
  }
}
