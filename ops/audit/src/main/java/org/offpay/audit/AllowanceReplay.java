package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.fraud.FraudProof;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.encoding.ByteReader;

/** Follows each allowance through the feed, and checks its payments and its release. */
final class AllowanceReplay {
  private final Cursor oldestCursor;
  private final Violations violations;
  private final Map<AllowanceId, Usage> usageById = new HashMap<>();

  /** By wallet, the serial after its last allowance. It outlasts a checkpoint's released ones. */
  private final Long2LongOpenHashMap nextSerials = new Long2LongOpenHashMap();

  /** After a checkpoint, an event needs an allowance that was live then, or is newer. */
  private boolean hasAllLiveAllowances;

  private static final class Usage {
    final Allowance terms;
    final BitSet decidedSerials = new BitSet(0);
    long unspent;
    boolean isReleased;

    Usage(Allowance terms) {
      this.terms = terms;
      unspent = terms.ceiling();
    }
  }

  AllowanceReplay(Cursor oldestCursor, Violations violations) {
    this.oldestCursor = oldestCursor;
    this.violations = violations;
  }

  void applyIssue(LedgerEvent event) {
    Allowance terms = requireNonNull(event.allowance());
    long nextSerial =
        nextSerials.put(terms.wallet().value(), terms.firstSerial() + terms.serialCount());
    violations.checkEvent(
        usageById.put(terms.id(), new Usage(terms)) == null, event, "is issued twice");
    violations.checkEvent(
        terms.firstSerial() >= nextSerial, event, "reuses the serials of an earlier allowance");
  }

  void applyDecision(LedgerEvent event) {
    Payment payment = requireNonNull(event.signedPayment()).payment();
    Usage usage = findUsage(event, payment.allowanceId());
    if (usage == null
        || !violations.checkEvent(
            FraudProof.isUnderAllowance(payment, usage.terms),
            event,
            "has another wallet, key or serial range than its allowance")) {
      return;
    }
    int serialIndex = (int) (payment.serial() - usage.terms.firstSerial());
    violations.checkEvent(!usage.decidedSerials.get(serialIndex), event, "reuses a serial");
    usage.decidedSerials.set(serialIndex);
    violations.checkEvent(
        payment.createdAtMillis() <= usage.terms.expiresAtMillis(),
        event,
        "was created after its allowance expired");
    boolean isCovered = payment.amount() <= Math.min(usage.unspent, usage.terms.maxPaymentAmount());
    if (event.type() == EventType.PAYMENT) {
      violations.checkEvent(
          isCovered || (payment.isUnload() && payment.amount() <= usage.unspent),
          event,
          "exceeds its allowance");
      usage.unspent -= payment.amount();
    } else {
      violations.checkEvent(!isCovered, event, "is within its allowance");
    }
  }

  void applyRelease(LedgerEvent event) {
    Usage usage = findUsage(event, AllowanceId.parse(event.reference()));
    if (usage != null) {
      violations.checkEvent(
          event.amount() == usage.unspent, event, "differs from the unspent escrow");
      usage.isReleased = true;
    }
  }

  void addUnspentEscrow(WalletDifferences escrows) {
    for (Usage usage : usageById.values()) {
      escrows.addAmount(usage.terms.wallet(), usage.isReleased ? 0 : usage.unspent);
    }
  }

  void readState(DataInput input) throws IOException {
    hasAllLiveAllowances = true;
    for (int count = input.readInt(); count > 0; count--) {
      nextSerials.put(input.readLong(), input.readLong());
    }
    while (input.readBoolean()) {
      WalletId wallet = new WalletId(input.readLong());
      AllowanceId id = new AllowanceId(input.readLong(), input.readLong());
      WalletKey payerKey = new WalletKey(Checkpoint.readBytes(input));
      Usage usage =
          new Usage(
              ByteReader.parseMessage(
                  "limits",
                  Checkpoint.readBytes(input),
                  reader -> Allowance.readLimits(wallet, id, payerKey, reader)));
      usage.decidedSerials.or(BitSet.valueOf(Checkpoint.readBytes(input)));
      usage.unspent = input.readLong();
      usageById.put(id, usage);
    }
  }

  void writeState(DataOutput output) throws IOException {
    output.writeInt(nextSerials.size());
    for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(nextSerials)) {
      output.writeLong(entry.getLongKey());
      output.writeLong(entry.getLongValue());
    }
    for (Usage usage : usageById.values()) {
      if (!usage.isReleased) {
        output.writeBoolean(true);
        output.writeLong(usage.terms.wallet().value());
        output.write(usage.terms.id().toBytes());
        Checkpoint.writeBytes(output, usage.terms.payerKey().toBytes());
        Checkpoint.writeBytes(output, usage.terms.encodeLimits());
        Checkpoint.writeBytes(output, usage.decidedSerials.toByteArray());
        output.writeLong(usage.unspent);
      }
    }
    output.writeBoolean(false);
  }

  /** Returns null for a retired allowance whose issue is past retention. */
  private @Nullable Usage findUsage(LedgerEvent event, AllowanceId allowanceId) {
    Usage usage = usageById.get(allowanceId);
    if (usage == null) {
      violations.checkEvent(
          !hasAllLiveAllowances && oldestCursor.getPosition(event.shard()) > 0,
          event,
          "has no allowance");
    } else {
      violations.checkEvent(!usage.isReleased, event, "follows the release of its allowance");
    }
    return usage;
  }
}
