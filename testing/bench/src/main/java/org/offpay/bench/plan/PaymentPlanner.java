package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.offpay.bench.plan.PaymentSampler.PayerSerial;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.bench.workload.Workload;

/** Appends payments of each kind in the shares that a workload asks for. */
final class PaymentPlanner {
  private static final int NO_PAYMENT = -1;
  private static final int PAYMENTS_PER_OVERSPENT_ALLOWANCE = 4;

  /** A damaged packet is at most this many valid payments ahead of or behind its original. */
  private static final int MAX_ORIGINAL_DISTANCE = 5_000;

  private final Workload workload;
  private final SplittableRandom random;
  private final PaymentSampler sampler;
  private final AllowanceTable allowances;
  private final List<Map.Entry<PaymentKind, Double>> invalidFractions;
  private final PaymentTable payments = new PaymentTable();
  private final IntArrayList damagedPayments = new IntArrayList();
  private final IntArrayList overspendGroup = new IntArrayList();
  private final BitSet sales = new BitSet();
  private final int firstSellerRank;
  private int overspentAllowanceCount;
  private int unpairedConflict = NO_PAYMENT;

  PaymentPlanner(
      Workload workload, PayeeShare payees, AllowanceTable allowances, SplittableRandom random) {
    this.workload = workload;
    this.allowances = allowances;
    this.random = random;
    sampler = new PaymentSampler(workload, payees, random, 0, 1);
    int reservedCount = Math.max(payees.sharedCount(), workload.hotPayeeShares().size());
    firstSellerRank = reservedCount < workload.payeeCount() ? reservedCount : 0;
    invalidFractions = List.copyOf(new EnumMap<>(workload.invalidFractions()).entrySet());
  }

  int addValidPayment() {
    return addWithNewSerial(PaymentKind.VALID);
  }

  int addPayment() {
    PaymentKind kind = drawKind();
    return switch (kind) {
      case VALID, EXPIRED -> addWithNewSerial(kind);
      case SERIAL_CONFLICT -> addSerialConflict();
      case OVERSPEND -> addOverspend();
      case GARBAGE -> payments.addDamaged(kind);
      case FORGED, TAMPERED -> {
        damagedPayments.add(payments.size());
        yield payments.addDamaged(kind);
      }
    };
  }

  /** Returns the wallet of a payee, which is neither hot nor shared unless all are. */
  int drawSeller() {
    return PaymentSampler.getFirstPayee(workload)
        + random.nextInt(firstSellerRank, workload.payeeCount());
  }

  /**
   * Makes {@code seller} the payee of {@code payment}, or of a new one if that is damaged or is
   * already a sale.
   */
  int assignSale(int payment, int seller) {
    int sale =
        payments.getKind(payment).isIntact() && !sales.get(payment) ? payment : addValidPayment();
    sales.set(sale);
    payments.setPayee(sale, seller);
    return sale;
  }

  /** Links each damaged packet to a valid payment, with equal odds of an earlier or later one. */
  PaymentTable finishTable() {
    if (damagedPayments.isEmpty()) {
      return payments;
    }
    int[] originals =
        IntStream.range(0, payments.size())
            .filter(payment -> payments.getKind(payment) == PaymentKind.VALID)
            .toArray();
    if (originals.length == 0) {
      originals = new int[] {addValidPayment()};
    }
    int maxDistance = Math.min(MAX_ORIGINAL_DISTANCE, 1 + originals.length / 10);
    for (int damaged : damagedPayments) {
      int nextIndex = -Arrays.binarySearch(originals, damaged) - 1;
      int index = nextIndex + random.nextInt(-maxDistance, maxDistance);
      payments.setOriginal(damaged, originals[Math.floorMod(index, originals.length)]);
    }
    return payments;
  }

  private PaymentKind drawKind() {
    double remainder = random.nextDouble();
    for (Map.Entry<PaymentKind, Double> fraction : invalidFractions) {
      remainder -= fraction.getValue();
      if (remainder < 0) {
        return fraction.getKey();
      }
    }
    return PaymentKind.VALID;
  }

  private int addWithNewSerial(PaymentKind kind) {
    PayerSerial serial = sampler.drawSerial();
    if (serial == null) {
      throw new IllegalArgumentException(
          ("the serials run out after %d payments: payer_count (%d) times serials_per_allowance"
                  + " (%d), less serial_gap_fraction (%s), does not cover phases and history")
              .formatted(
                  payments.size(),
                  workload.payerCount(),
                  workload.serialsPerAllowance(),
                  workload.serialGapFraction()));
    }
    return add(kind, serial.payer(), serial.serialOffset());
  }

  /** The first payment of a pair stays valid until the second one reuses its serial. */
  private int addSerialConflict() {
    if (unpairedConflict == NO_PAYMENT) {
      unpairedConflict = addValidPayment();
      return unpairedConflict;
    }
    int first = unpairedConflict;
    unpairedConflict = NO_PAYMENT;
    payments.setKind(first, PaymentKind.SERIAL_CONFLICT);
    return add(
        PaymentKind.SERIAL_CONFLICT, payments.getAllowance(first), payments.getSerialOffset(first));
  }

  /** The first payment of an allowance stays valid until a second one overspends it. */
  private int addOverspend() {
    int allowance =
        overspendGroup.isEmpty()
            ? addOverspentAllowance()
            : payments.getAllowance(overspendGroup.getInt(0));
    int serialCount = allowances.getSerialCount(allowance);
    int serialOffset = sampler.computeSerialOffset(allowance, overspendGroup.size(), serialCount);
    int payment = add(PaymentKind.VALID, allowance, serialOffset);
    overspendGroup.add(payment);
    if (overspendGroup.size() > 1) {
      var amounts = overspendGroup.intStream().map(payments::getAmount).summaryStatistics();
      allowances.setCeiling(allowance, Math.max(amounts.getMax(), (int) amounts.getSum() * 3 / 5));
      overspendGroup.intStream().forEach(member -> payments.setKind(member, PaymentKind.OVERSPEND));
    }
    if (overspendGroup.size() == Math.min(PAYMENTS_PER_OVERSPENT_ALLOWANCE, serialCount)) {
      overspendGroup.clear();
    }
    return payment;
  }

  /** Gives a second allowance to the next payer, starting with the least active one. */
  private int addOverspentAllowance() {
    int payer = workload.payerCount() - 1 - overspentAllowanceCount++ % workload.payerCount();
    int serialCount = Math.max(2, workload.serialsPerAllowance());
    return allowances.add(
        payer, PaymentSampler.MAX_AMOUNT, serialCount, allowances.isExpiring(payer));
  }

  private int add(PaymentKind kind, int allowance, int serialOffset) {
    return payments.add(kind, allowance, serialOffset, sampler.drawPayee(), sampler.drawAmount());
  }
}
