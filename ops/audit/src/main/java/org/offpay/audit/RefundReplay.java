package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.WalletId;

/**
 * Checks refunds against their payments. Refunds are rare, so their payments are looked up
 * afterwards instead of keeping every payment in memory.
 */
final class RefundReplay {
  private final Cursor oldestCursor;
  private final Violations violations;
  private final Set<Map.Entry<WalletId, RefundId>> refundIds = new HashSet<>();
  private final Map<WalletId, List<LedgerEvent>> refundsByPayer = new HashMap<>();
  private final Map<String, LedgerEvent> compensationsByPaymentId = new HashMap<>();

  RefundReplay(Cursor oldestCursor, Violations violations) {
    this.oldestCursor = oldestCursor;
    this.violations = violations;
  }

  void applyRefund(LedgerEvent refund) {
    RefundDetails details = refund.refund();
    if (details != null) {
      violations.checkEvent(
          refundIds.add(Map.entry(refund.wallet(), details.refundId())),
          refund,
          "reuses a refund id");
    }
    refundsByPayer
        .computeIfAbsent(requireNonNull(refund.recipient()), payer -> new ArrayList<>())
        .add(refund);
  }

  /** A compensation from the payer's own balance pays a claim, and can be refunded. */
  void applyCompensation(LedgerEvent compensation) {
    violations.checkEvent(
        compensationsByPaymentId.put(compensation.reference(), compensation) == null,
        compensation,
        "is paid twice");
  }

  Set<WalletId> listRefundedPayers() {
    return refundsByPayer.keySet();
  }

  void checkRefunds(WalletId payer, Map<String, StatementEntry> paymentsById) {
    Map<String, Long> totalsByPaymentId = new HashMap<>();
    for (LedgerEvent refund : refundsByPayer.getOrDefault(payer, List.of())) {
      StatementEntry payment = paymentsById.get(refund.reference());
      long total = totalsByPaymentId.merge(refund.reference(), refund.amount(), Long::sum);
      LedgerEvent claim = compensationsByPaymentId.get(refund.reference());
      if (payment != null) {
        checkRefund(refund, total, payment.counterparty(), payment.amount());
      } else if (claim != null && claim.wallet().equals(payer)) {
        checkRefund(refund, total, claim.recipient(), claim.amount());
      } else {
        violations.checkEvent(
            oldestCursor.getPosition(payer.shard()) > 0, refund, "has no payment");
      }
    }
  }

  private void checkRefund(
      LedgerEvent refund, long refundedTotal, @Nullable WalletId payee, long paidAmount) {
    violations.checkEvent(refund.wallet().equals(payee), refund, "is not from the payee");
    violations.checkEvent(refundedTotal <= paidAmount, refund, "exceeds its payment");
  }
}
