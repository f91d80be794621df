package org.offpay.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.offpay.api.Validation;
import org.offpay.api.history.BankInstruction;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/**
 * Recomputes the ledger from its feed, sharing no code with the state machine. Balances start from
 * opening rows. Escrow needs none, because retention keeps all events of an unretired allowance.
 */
final class FeedReplay {
  /** A restore skips at least this many positions. */
  private static final long MIN_RESTORE_GAP_LENGTH = 1_000_000;

  private final BankId bankId;
  private final Violations violations;
  private final List<Long> nextPositions;
  private final AllowanceReplay allowances;
  private final RefundReplay refunds;
  private final PaymentLog payments;
  private final WalletDifferences balances;
  private final WalletDifferences escrows = new WalletDifferences();

  /**
   * By shard, positions by salted hash, because a bank may charge each merchant a fee every day.
   */
  private final Map<Integer, Long2LongOpenHashMap> transferReferences = new HashMap<>();

  private final EventBlocks blocks = new EventBlocks();
  private final Cursor oldestCursor;

  private final LongAdder signatureCount = new LongAdder();
  private Cursor openingCursor;
  private long eventCount;
  private long rowCount;
  private long balanceTotal;
  private long escrowTotal;

  FeedReplay(
      BankId bankId,
      Cursor oldestCursor,
      WalletDifferences openingBalances,
      PaymentLog payments,
      Violations violations) {
    this.bankId = bankId;
    this.oldestCursor = oldestCursor;
    this.balances = openingBalances;
    this.payments = payments;
    this.violations = violations;
    nextPositions = new ArrayList<>(oldestCursor.positions());
    openingCursor = oldestCursor;
    allowances = new AllowanceReplay(oldestCursor, violations);
    refunds = new RefundReplay(oldestCursor, payments, violations);
  }

  /** Declares that the opening balances include the events before {@code cursor}. */
  void setOpeningCursor(Cursor cursor) {
    for (int shard = 0; shard < nextPositions.size(); shard++) {
      if (cursor.getPosition(shard) < nextPositions.get(shard)) {
        throw new IllegalArgumentException(
            "the baseline is at cursor %s, but the oldest retained event is at %s; use a newer export"
                .formatted(cursor, getNextCursor()));
      }
    }
    openingCursor = cursor;
  }

  void addClosingRow(SnapshotRow row) {
    if (row.balance() < 0) {
      violations.addViolation("the balance of wallet " + row.wallet() + " is " + row.balance());
    }
    if (row.externalReference().isEmpty()) {
      violations.addViolation(
          "wallet "
              + row.wallet()
              + " holds "
              + row.balance()
              + " but is not registered: repeat the registration that a restore lost");
    }
    balances.addAmount(row.wallet(), -row.balance());
    escrows.addAmount(row.wallet(), -row.escrow());
    rowCount++;
    balanceTotal += row.balance();
    escrowTotal += row.escrow();
  }

  /** Different threads may apply the events of different shards. */
  void applyEvents(List<LedgerEvent> events) {
    events.parallelStream().forEach(this::verifySignature);
    events.forEach(blocks::addEvent);
    synchronized (this) {
      events.forEach(this::applyEvent);
    }
  }

  /** Continues at {@code cursor}, where the replay that wrote the state ended. */
  void readState(DataInput input, Cursor cursor) throws IOException {
    nextPositions.clear();
    nextPositions.addAll(cursor.positions());
    blocks.readState(input);
    payments.readState(input);
    allowances.readState(input);
    refunds.readState(input);
    while (input.readBoolean()) {
      addTransferReference(input.readInt(), input.readLong(), input.readLong());
    }
  }

  /** Call it after {@link #compareWithSnapshot}. Returns the names of the payment files. */
  Set<String> writeState(DataOutput output) throws IOException {
    blocks.writeState(output, oldestCursor);
    Set<String> fileNames = payments.writeState(output, oldestCursor, getNextCursor());
    allowances.writeState(output);
    refunds.writeState(output);
    for (Map.Entry<Integer, Long2LongOpenHashMap> shard : transferReferences.entrySet()) {
      for (Long2LongMap.Entry reference : Long2LongMaps.fastIterable(shard.getValue())) {
        if (reference.getLongValue() >= oldestCursor.getPosition(shard.getKey())) {
          output.writeBoolean(true);
          output.writeInt(shard.getKey());
          output.writeLong(reference.getLongKey());
          output.writeLong(reference.getLongValue());
        }
      }
    }
    output.writeBoolean(false);
    return fileNames;
  }

  EventBlocks getBlocks() {
    return blocks;
  }

  /** Call it after all rows and events of {@code snapshot} have been added. */
  void compareWithSnapshot(Snapshot snapshot) throws IOException {
    for (int shard = 0; shard < snapshot.feedCursor().positions().size(); shard++) {
      violations.checkEqual(
          "the end of the feed of shard " + shard,
          getNextCursor().getPosition(shard),
          snapshot.feedCursor().getPosition(shard));
    }
    violations.checkEqual("the number of exported wallets", rowCount, snapshot.walletCount());
    violations.checkEqual("the sum of exported balances", balanceTotal, snapshot.balanceTotal());
    violations.checkEqual("the sum of exported escrow", escrowTotal, snapshot.escrowTotal());
    allowances.addUnspentEscrow(escrows);
    balances.reportDifferences("balance", violations);
    escrows.reportDifferences("escrow", violations);
    refunds.checkAgainstPayments();
  }

  Cursor getNextCursor() {
    return new Cursor(nextPositions);
  }

  long getEventCount() {
    return eventCount;
  }

  long getSignatureCount() {
    return signatureCount.sum();
  }

  private void verifySignature(LedgerEvent event) {
    SignedPayment signed = event.signedPayment();
    if (signed == null) {
      return;
    }
    signatureCount.increment();
    Payment payment = signed.payment();
    WalletId expectedRecipient =
        event.type() == EventType.PAYMENT ? payment.payee().wallet() : null;
    violations.checkEvent(
        signed.verifySignature(NativeCryptoProvider.INSTANCE, bankId),
        event,
        "has an invalid signature");
    violations.checkEvent(
        payment.payer().equals(event.wallet())
            && payment.computeId().toString().equals(event.reference())
            && Validation.clampInteger(payment.amount()) == event.amount()
            && Objects.equals(expectedRecipient, event.recipient()),
        event,
        "differs from what its payer signed");
  }

  private void applyEvent(LedgerEvent event) {
    eventCount++;
    while (nextPositions.size() <= event.shard()) {
      nextPositions.add(0L);
    }
    long expectedPosition = nextPositions.set(event.shard(), event.position() + 1);
    long gapLength = event.position() - expectedPosition;
    violations.checkEvent(
        gapLength == 0 || gapLength >= MIN_RESTORE_GAP_LENGTH, event, "is out of sequence");
    if (event.position() >= openingCursor.getPosition(event.shard())) {
      applyBalanceChanges(event);
    }
    BankInstruction instruction = event.instruction();
    violations.checkEvent(
        instruction == null || !instruction.actor().equals(instruction.approver()),
        event,
        "was approved by its own actor");
    switch (event.type()) {
      case ALLOWANCE -> allowances.applyIssue(event);
      case PAYMENT -> {
        allowances.applyDecision(event);
        payments.appendPayment(event.reference(), requireNonNull(event.signedPayment()).payment());
      }
      case OVERSPEND -> allowances.applyDecision(event);
      case ESCROW_RELEASE -> allowances.applyRelease(event);
      case REFUND -> {
        refunds.applyRefund(event);
        if (event.findChargebackReference() != null) {
          checkTransfer(event);
        }
      }
      case COMPENSATION -> refunds.applyCompensation(event);
      case TRANSFER -> checkTransfer(event);
      case DEPOSIT,
          WITHDRAWAL,
          REGISTRATION,
          STATUS_CHANGE,
          KEY_CHANGE,
          DEVICE_ADDITION,
          DEVICE_REVOCATION,
          NAME_CHANGE,
          PROFILE_CHANGE,
          SALES_BLOCK,
          SALES_UNBLOCK,
          CLOSURE,
          ERASURE,
          DOUBLE_SPEND -> {}
    }
  }

  /** Transfers and chargebacks share the external references of the debited wallet. */
  private void checkTransfer(LedgerEvent event) {
    String reference = requireNonNullElse(event.findChargebackReference(), event.reference());
    violations.checkEvent(
        addTransferReference(
            event.shard(),
            payments.hashBytes((event.wallet() + reference).getBytes(UTF_8)),
            event.position()),
        event,
        "reuses an external reference");
    violations.checkEvent(
        event.amount() > 0
            && event.recipient() != null
            && !event.wallet().equals(event.recipient()),
        event,
        "does not move money to another wallet");
    violations.checkEvent(event.instruction() != null, event, "names no actor");
  }

  /** Returns whether it is new. All transfers of a wallet are on its shard. */
  private boolean addTransferReference(int shard, long hash, long position) {
    Long2LongOpenHashMap positions =
        transferReferences.computeIfAbsent(shard, key -> new Long2LongOpenHashMap());
    boolean isNew = !positions.containsKey(hash);
    positions.put(hash, position);
    return isNew;
  }

  private void applyBalanceChanges(LedgerEvent event) {
    balances.addAmount(event.wallet(), event.computeBalanceChange(event.wallet()));
    WalletId recipient = event.recipient();
    if (recipient != null && !recipient.equals(event.wallet())) {
      balances.addAmount(recipient, event.computeBalanceChange(recipient));
    }
  }
}
