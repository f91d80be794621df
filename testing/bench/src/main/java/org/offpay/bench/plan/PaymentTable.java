package org.offpay.bench.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import java.util.List;
import org.offpay.bench.workload.PaymentKind;

/**
 * The payments of a run, by index. A forged, tampered or garbage packet has a row of its own,
 * because it gets a verdict of its own; such a row holds only its kind and its original.
 */
public final class PaymentTable {
  /** The original of a garbage packet. */
  public static final int NO_ORIGINAL = -1;

  private static final List<PaymentKind> KINDS = List.of(PaymentKind.values());

  private final ShortArrayList kinds = new ShortArrayList();
  private final IntArrayList allowancesOrOriginals = new IntArrayList();
  private final ShortArrayList serialOffsets = new ShortArrayList();
  private final IntArrayList payees = new IntArrayList();
  private final ShortArrayList amounts = new ShortArrayList();

  PaymentTable() {}

  int add(PaymentKind kind, int allowance, int serialOffset, int payee, int amount) {
    kinds.add((short) KINDS.indexOf(kind));
    allowancesOrOriginals.add(allowance);
    serialOffsets.add((short) serialOffset);
    payees.add(payee);
    amounts.add((short) amount);
    return size() - 1;
  }

  int addDamaged(PaymentKind kind) {
    return add(kind, NO_ORIGINAL, 0, 0, 0);
  }

  void setKind(int payment, PaymentKind kind) {
    kinds.set(payment, (short) KINDS.indexOf(kind));
  }

  void setPayee(int payment, int payee) {
    payees.set(payment, payee);
  }

  void setOriginal(int payment, int original) {
    allowancesOrOriginals.set(payment, original);
  }

  public int size() {
    return kinds.size();
  }

  public PaymentKind getKind(int payment) {
    return KINDS.get(kinds.getShort(payment));
  }

  /** Returns the intact payment that a row names: itself, unless its packet is damaged. */
  public int getOriginal(int payment) {
    return getKind(payment).isIntact() ? payment : allowancesOrOriginals.getInt(payment);
  }

  public int getAllowance(int payment) {
    return allowancesOrOriginals.getInt(payment);
  }

  public int getSerialOffset(int payment) {
    return serialOffsets.getShort(payment);
  }

  public int getPayee(int payment) {
    return payees.getInt(payment);
  }

  public int getAmount(int payment) {
    return amounts.getShort(payment);
  }
}
