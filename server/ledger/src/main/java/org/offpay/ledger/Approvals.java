package org.offpay.ledger;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.HeldTransaction;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.query.ListHeldTransactions;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/**
 * Holds each transaction above the threshold until a second person approves it. A transaction is
 * held from its first attempt until it has an answer, so it is still applied at most once.
 */
record Approvals(RowStore rows, ShardClock clock, WalletLimits limits) {
  /**
   * Throws {@code APPROVAL_REQUIRED} unless the transaction may be applied now. Returns the
   * attribution of its request and approval, or null if it needs none.
   */
  @Nullable Attribution requireApproval(
      WalletId wallet,
      String reference,
      ExternalTransaction.Kind kind,
      long amount,
      @Nullable TransferInstruction instruction,
      @Nullable Attribution attribution) {
    HeldTransaction held = findHeld(wallet, reference);
    if (held != null
        && (held.kind() != kind
            || held.amount() != amount
            || !hasSameDetails(held.instruction(), instruction))) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "external_reference %s of wallet %s awaits approval with other arguments"
              .formatted(reference, wallet));
    }
    if (held != null && !held.attribution().approver().isEmpty()) {
      return held.attribution();
    }
    if (amount <= limits.getApprovalThreshold()) {
      return null;
    }
    if (held == null) {
      Attribution requester =
          attribution == null
              ? new Attribution("", "")
              : new Attribution(attribution.actor(), attribution.reason());
      putHeld(
          new HeldTransaction(
              wallet, reference, kind, amount, instruction, requester, clock.getTimeMillis()));
    }
    throw new RefusalException(
        RefusalCode.APPROVAL_REQUIRED,
        "the amount is above approval_threshold; it is applied if a second person approves it, so keep its reference");
  }

  HeldTransaction approveHeld(HeldTransaction held, String approver) {
    Attribution request = held.attribution();
    if (approver.equals(request.actor())) {
      throw new RefusalException(
          RefusalCode.POLICY_VIOLATION,
          approver + " requested this transaction, so another person must approve it");
    }
    return request.approver().isEmpty()
        ? putHeld(
            new HeldTransaction(
                held.wallet(),
                held.externalReference(),
                held.kind(),
                held.amount(),
                held.instruction(),
                new Attribution(request.actor(), request.reason(), approver),
                held.requestedAtMillis()))
        : held;
  }

  @Nullable HeldTransaction findHeld(WalletId wallet, String reference) {
    return Table.HELD_TRANSACTION.mayHaveRows(rows)
        ? Rows.read(rows, createKey(wallet, reference), HeldTransaction.class)
        : null;
  }

  /** Call it when the transaction gets its answer. */
  void removeHeld(WalletId wallet, String reference) {
    if (findHeld(wallet, reference) != null) {
      rows.delete(createKey(wallet, reference));
    }
  }

  ListHeldTransactions.Result listHeld(ListHeldTransactions query) {
    return new ListHeldTransactions.Result(
        Rows.list(
            rows,
            Table.HELD_TRANSACTION.createKey(query.fromId()),
            Table.HELD_TRANSACTION.createEndKey(),
            query.limit(),
            (key, value) -> Cbor.decode(value, HeldTransaction.class)));
  }

  private HeldTransaction putHeld(HeldTransaction held) {
    rows.put(createKey(held.wallet(), held.externalReference()), Cbor.encode(held));
    return held;
  }

  private static boolean hasSameDetails(
      @Nullable TransferInstruction first, @Nullable TransferInstruction second) {
    return first == null
        || second == null
        || Arrays.equals(encodeDetails(first), encodeDetails(second));
  }

  private static byte[] encodeDetails(TransferInstruction instruction) {
    return Cbor.encode(
        Arrays.asList(instruction.recipient(), instruction.sale(), instruction.narrative()));
  }

  private static byte[] createKey(WalletId wallet, String reference) {
    return Table.HELD_TRANSACTION.createKey(HeldTransaction.computeId(wallet, reference));
  }
}
