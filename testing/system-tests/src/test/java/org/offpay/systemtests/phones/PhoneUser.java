package org.offpay.systemtests.phones;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** A phone's user. She repeats each failed load and refund, and counts what she has asked for. */
final class PhoneUser {
  final String name;
  final WalletId wallet;
  final ScriptedPhone phone;
  final boolean isTill;

  /** The payments that she scanned at once, which her phone never refunds by itself. */
  final List<String> saleIds = new ArrayList<>();

  final Bounds loadCount = new Bounds();
  final Map<String, Bounds> refundedAmounts = new HashMap<>();
  int keyCount;
  boolean hasBackup;
  boolean hasLostRecords;
  private @Nullable Write unfinishedLoad;
  private @Nullable Write unfinishedRefund;

  /** The least and the most that can have taken effect. */
  static final class Bounds {
    long min;
    long max;
  }

  /** A load, or a refund of {@code paymentId}. Success adds {@code minIncrease} to its bounds. */
  private record Write(String paymentId, long amount, long minIncrease) {}

  PhoneUser(String name, WalletId wallet, ScriptedPhone phone, boolean isTill) {
    this.name = name;
    this.wallet = wallet;
    this.phone = phone;
    this.isTill = isTill;
  }

  boolean hasUnfinishedWrite() {
    return unfinishedLoad != null || unfinishedRefund != null;
  }

  /** Repeats the unfinished load instead, if there is one. */
  ScriptedPhone.Answer loadAmount(long amount) throws IOException {
    boolean isRetry = unfinishedLoad != null;
    Write load = isRetry ? unfinishedLoad : new Write("", amount, 1);
    loadCount.max += isRetry ? 0 : 1;
    ScriptedPhone.Answer answer = phone.loadAmount(load.amount(), isRetry);
    unfinishedLoad = applyAnswer(load, answer, loadCount);
    return answer;
  }

  /** Repeats the unfinished refund instead, if there is one. */
  ScriptedPhone.Answer refundPayment(String paymentId, long amount) throws IOException {
    boolean isRetry = unfinishedRefund != null;
    Write refund = isRetry ? unfinishedRefund : new Write(paymentId, amount, amount);
    Bounds bounds = refundedAmounts.computeIfAbsent(refund.paymentId(), id -> new Bounds());
    bounds.max += isRetry ? 0 : amount;
    ScriptedPhone.Answer answer = phone.refundPayment(refund.paymentId(), refund.amount(), isRetry);
    unfinishedRefund = applyAnswer(refund, answer, bounds);
    return answer;
  }

  List<ScriptedPhone.Answer> repeatWrites() throws IOException {
    List<ScriptedPhone.Answer> answers = new ArrayList<>();
    if (unfinishedLoad != null) {
      answers.add(loadAmount(0));
    }
    if (unfinishedRefund != null) {
      answers.add(refundPayment("", 0));
    }
    return answers;
  }

  /** An older store cannot recognize a retry, and may repeat a load that the bank has lost. */
  void recordStoreLoss(boolean isBankRestored) {
    hasLostRecords = true;
    unfinishedLoad = null;
    unfinishedRefund = null;
    if (isBankRestored) {
      loadCount.max++;
      refundedAmounts.values().forEach(bounds -> bounds.min = 0);
    }
  }

  /** Phones repeat the refunds that the bank has lost, but not the loads. */
  void recordBankRestore(long remainingLoadCount) {
    loadCount.min = remainingLoadCount;
    loadCount.max = remainingLoadCount;
    if (unfinishedLoad != null) {
      unfinishedLoad = new Write("", unfinishedLoad.amount(), 0);
      loadCount.max++;
    }
    if (hasLostRecords) {
      loadCount.max++;
      refundedAmounts.values().forEach(bounds -> bounds.min = 0);
    }
  }

  /** Returns {@code write} if it must be repeated. */
  private static @Nullable Write applyAnswer(
      Write write, ScriptedPhone.Answer answer, Bounds bounds) {
    if (answer.isDone()) {
      bounds.min += write.minIncrease();
    } else if (answer.status() == ScriptedPhone.Status.REFUSED) {
      bounds.max -= write.minIncrease();
    }
    return answer.status() == ScriptedPhone.Status.FAILED ? write : null;
  }
}
