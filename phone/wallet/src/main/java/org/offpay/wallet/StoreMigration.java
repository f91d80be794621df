package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.store.StoreTransaction;

/** Brings a store of an earlier release to {@link Schema#VERSION}, within one transaction. */
final class StoreMigration {
  private StoreMigration() {}

  /** Does nothing to an empty or current store, and refuses one of a later release. */
  static void upgradeStore(Device device, StoreTransaction rows) {
    long version = Schema.FORMAT_VERSION.find(rows).orElse(Schema.VERSION);
    if (version == Schema.VERSION) {
      return;
    }
    if (version < 1 || version > Schema.VERSION) {
      throw new IllegalStateException(
          "wallet store has unsupported version " + version + ", expected " + Schema.VERSION);
    }
    if (version == 1) {
      Schema.PAYMENTS
          .withParser(StoreMigration::readVersion1Payment)
          .scanAll(rows)
          .forEach(record -> Schema.PAYMENTS.put(rows, record.computeId(), record));
      Schema.ALLOWANCES
          .withParser(StoreMigration::readVersion1Allowance)
          .scanAll(rows)
          .forEach(record -> Schema.ALLOWANCES.put(rows, record.getTerms().id(), record));
    }
    new PaymentHistory(rows).upgradeSums();
    Schema.FORMAT_VERSION.put(rows, Schema.VERSION);
    if (version == 1) {
      new VerdictApplier(device, rows).reopenVoidVerdicts();
    }
  }

  private static PaymentRecord readVersion1Payment(ByteReader reader) {
    long number = reader.readInt64();
    Direction direction = reader.readBoolean() ? Direction.RECEIVED : Direction.SENT;
    return new PaymentRecord(
        number,
        direction,
        SignedPayment.readFrom(reader),
        DisplayNames.sanitize(reader.readText()),
        reader.readInt64(),
        convertState(
            direction,
            reader.readCode("payment state", PaymentState.values(), PaymentState::getCode)),
        reader.readSizedBytes(),
        reader.readBoolean() ? Verdict.readFrom(reader) : null,
        false,
        0);
  }

  private static @Nullable AcceptanceStatus convertState(Direction direction, PaymentState state) {
    if (state == PaymentState.DECLINED) {
      // Version 1 did not store the cause of a decline.
      return AcceptanceStatus.REQUEST_CANCELLED;
    }
    boolean isAccepted = direction == Direction.RECEIVED || state == PaymentState.ACCEPTED;
    return isAccepted ? AcceptanceStatus.ACCEPTED : null;
  }

  private static AllowanceRecord readVersion1Allowance(ByteReader reader) {
    return new AllowanceRecord(
        SignedAllowance.readFrom(reader),
        reader.readInt64(),
        reader.readUint16(),
        reader.readBoolean(),
        false);
  }
}
