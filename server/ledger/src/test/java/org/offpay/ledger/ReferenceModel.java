package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * What the cluster must compute, written as simply as possible: one ledger without outboxes,
 * windows, archives or bounded steps.
 */
final class ReferenceModel {
  static final WalletId UNKNOWN_WALLET = WalletId.of(9, 1);

  /** Each wallet's loads under a daily limit, less its later unloads. */
  final Map<WalletId, Long> limitedLoads = new HashMap<>();

  /** Every change of a wallet's money, with the shard whose log caused it. */
  private final List<Movement> movements = new ArrayList<>();

  private final List<ModelAllowance> allowances = new ArrayList<>();
  private final Map<WalletId, Long> retiredSerials = new HashMap<>();
  private final Map<Map.Entry<WalletId, String>, TransferInstruction> transfers = new HashMap<>();
  private final Map<ByteBuffer, Long> refundTotals = new HashMap<>();
  private final Set<Integer> shardsWithUnloading = new HashSet<>();

  record Movement(int shard, WalletId wallet, long balanceChange, long escrowChange) {}

  record Money(long balance, long escrow) {}

  private record DecidedSerial(ByteBuffer body, long decision) {}

  private static final class ModelAllowance {
    final AllowanceTerms terms;
    final Map<Long, DecidedSerial> serials = new HashMap<>();
    long spent;
    boolean released;

    ModelAllowance(AllowanceTerms terms) {
      this.terms = terms;
    }

    boolean matches(TestPayment payment, long serial) {
      return terms.wallet().equals(payment.getPayer())
          && serial >= terms.firstSerial()
          && serial <= terms.getLastSerial()
          && ByteBuffer.wrap(terms.allowanceId())
              .equals(payment.getSlice(PaymentLayout.ALLOWANCE_ID_OFFSET, 16))
          && ByteBuffer.wrap(terms.payerKey())
              .equals(payment.getSlice(PaymentLayout.PAYER_KEY_OFFSET, 65));
    }
  }

  void enableUnloading(int shard) {
    shardsWithUnloading.add(shard);
  }

  int getMovementCount() {
    return movements.size();
  }

  List<AllowanceTerms> listAllowances() {
    return allowances.stream().map(allowance -> allowance.terms).toList();
  }

  Money getMoney(WalletId wallet) {
    return getMoney(wallet, shard -> movements.size());
  }

  /** Sums, for each shard, only the movements before the index that {@code getEndIndex} gives. */
  Money getMoney(WalletId wallet, IntFunction<Integer> getEndIndex) {
    long balance = 0;
    long escrow = 0;
    for (int index = 0; index < movements.size(); index++) {
      Movement movement = movements.get(index);
      if (movement.wallet().equals(wallet) && index < getEndIndex.apply(movement.shard())) {
        balance += movement.balanceChange();
        escrow += movement.escrowChange();
      }
    }
    return new Money(balance, escrow);
  }

  void changeBalance(int shard, WalletId wallet, long amount) {
    movements.add(new Movement(shard, wallet, amount, 0));
    assertThat(getMoney(wallet).balance()).as("balance of %s", wallet).isNotNegative();
  }

  /**
   * Returns whether {@code instruction} is new. A repetition must have the first one's arguments.
   */
  boolean transferOnce(WalletId wallet, TransferInstruction instruction) {
    TransferInstruction first =
        transfers.putIfAbsent(Map.entry(wallet, instruction.externalReference()), instruction);
    if (first != null) {
      assertThat(instruction)
          .usingRecursiveComparison()
          .ignoringFields("attribution")
          .isEqualTo(first);
      return false;
    }
    changeBalance(wallet.shard(), wallet, -instruction.amount());
    changeBalance(wallet.shard(), instruction.recipient(), instruction.amount());
    return true;
  }

  Collection<TransferInstruction> listTransfers() {
    return transfers.values();
  }

  void countRefund(byte[] paymentId, long amount, long paymentAmount) {
    assertThat(refundTotals.merge(ByteBuffer.wrap(paymentId), amount, Long::sum))
        .as("the refunds and chargebacks of one payment")
        .isLessThanOrEqualTo(paymentAmount);
  }

  void issue(AllowanceTerms terms) {
    long usedSerialCount =
        allowances.stream()
            .filter(other -> other.terms.wallet().equals(terms.wallet()))
            .mapToLong(other -> other.terms.serialCount())
            .sum();
    assertThat(terms.firstSerial()).isEqualTo(usedSerialCount);
    allowances.add(new ModelAllowance(terms));
    changeBalance(terms.wallet().shard(), terms.wallet(), -terms.ceiling());
    movements.add(new Movement(terms.wallet().shard(), terms.wallet(), 0, terms.ceiling()));
  }

  long decide(TestPayment payment, long timeMillis) {
    WalletId payer = payment.getPayer();
    long serial = payment.getField(PaymentLayout.SERIAL_OFFSET);
    long amount = payment.getField(PaymentLayout.AMOUNT_OFFSET);
    if (payment.getField(PaymentLayout.PAYEE_OFFSET) == UNKNOWN_WALLET.value()) {
      return Decision.pack(Outcome.UNKNOWN_PAYEE);
    }
    if (serial < retiredSerials.getOrDefault(payer, 0L)) {
      return Decision.pack(Outcome.RETIRED);
    }
    ModelAllowance allowance =
        allowances.stream()
            .filter(candidate -> candidate.matches(payment, serial))
            .findAny()
            .orElse(null);
    if (allowance == null) {
      return Decision.pack(Outcome.FORGED);
    }
    if (payment.getField(PaymentLayout.CREATED_AT_OFFSET) > allowance.terms.expiresAtMillis()) {
      return Decision.pack(Outcome.EXPIRED);
    }
    DecidedSerial decided = allowance.serials.get(serial);
    if (decided != null) {
      return decided.body().equals(payment.getBody())
          ? decided.decision()
          : Decision.pack(Outcome.SERIAL_CONFLICT);
    }
    if (allowance.released) {
      return Decision.pack(Outcome.EXPIRED);
    }
    boolean fits =
        allowance.spent + amount <= allowance.terms.ceiling()
            && (amount <= allowance.terms.maxPaymentAmount()
                || (payment.getField(PaymentLayout.PAYEE_OFFSET) == payer.value()
                    && shardsWithUnloading.contains(payer.shard())));
    if (fits) {
      allowance.spent += amount;
      if (payment.getField(PaymentLayout.PAYEE_OFFSET) == payer.value()) {
        limitedLoads.computeIfPresent(payer, (wallet, sum) -> Math.max(0, sum - amount));
      }
      movements.add(new Movement(payer.shard(), payer, 0, -amount));
      movements.add(
          new Movement(
              payer.shard(),
              new WalletId(payment.getField(PaymentLayout.PAYEE_OFFSET)),
              amount,
              0));
    }
    long decision =
        Decision.pack(
            fits ? Outcome.SETTLED : Outcome.OVERSPEND,
            payment.getSlice(PaymentLayout.SIGNED_LENGTH, 2).getShort(),
            timeMillis);
    allowance.serials.put(serial, new DecidedSerial(payment.getBody(), decision));
    return decision;
  }

  void advanceExpiry(int shard, long expiryTimeMillis) {
    for (ModelAllowance allowance : allowances) {
      AllowanceTerms terms = allowance.terms;
      if (terms.wallet().shard() != shard) {
        continue;
      }
      if (!allowance.released && expiryTimeMillis > terms.uploadDeadlineMillis()) {
        allowance.released = true;
        long unspent = terms.ceiling() - allowance.spent;
        movements.add(new Movement(shard, terms.wallet(), unspent, -unspent));
      }
      if (expiryTimeMillis > terms.retireAtMillis()
          && terms.firstSerial() == retiredSerials.getOrDefault(terms.wallet(), 0L)) {
        retiredSerials.put(terms.wallet(), terms.getLastSerial() + 1);
      }
    }
  }
}
