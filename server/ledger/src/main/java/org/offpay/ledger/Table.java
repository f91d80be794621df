package org.offpay.ledger;

import java.nio.charset.StandardCharsets;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.store.RowStore;

/** The tables of a shard. A key is the table's code followed by the listed big-endian fields. */
enum Table {
  /** No fields: the {@link ShardRow}. */
  SHARD(1),
  /** Wallet: its {@code WalletProfile}. */
  PROFILE(2),
  /** Wallet: its {@link Account}, once it has held money. */
  ACCOUNT(3),
  /** Wallet: its latest signed write with the reply. */
  LATEST_REQUEST(4),
  /** External reference: the wallet registered under it. */
  REGISTRATION(5),
  /** Wallet: marks an id that this directory shard assigned on another home shard. */
  ASSIGNED_ID(6),
  /** Wallet, external reference: the {@code ExternalTransaction}. */
  EXTERNAL_TRANSACTION(7),
  /** Upload deadline, wallet, last serial: the terms of an allowance that holds escrow. */
  LIVE_ALLOWANCE(8),
  /** Wallet, last serial: the escrow and deduplication state of a live allowance. */
  USAGE(9),
  /** Wallet, last serial: a {@link ReleasedAllowance}. */
  RELEASED_ALLOWANCE(10),
  /** Retirement time, wallet, last serial: queues a released allowance for retirement. */
  RETIREMENT(11),
  /** Feed position: the issue of an unretired allowance, from which the archive is retained. */
  ARCHIVE_PIN(12),
  /** Wallet, last serial: the fraud evidence of an allowance. */
  EVIDENCE(13),
  /** Payment id: the sum of its refunds. */
  REFUND_TOTAL(14),
  /** Payment id: its compensation. */
  COMPENSATION(15),
  /** Allowance id: the sum of compensations for its payments. */
  ALLOWANCE_COMPENSATION_TOTAL(16),
  /** Payee: the sum of its compensations. */
  PAYEE_COMPENSATION_TOTAL(17),
  /** Name: the cluster {@code Document}. */
  DOCUMENT(18),
  /** No fields: deposits, less withdrawals since entry format 6. It only enforces their cap. */
  DEPOSIT_TOTAL(19),
  /** No fields: the {@link ShardFormat}, once it is 3 or higher. */
  ENTRY_FORMAT(20),
  /** No fields: the {@link RestorePoint}. Wallet number: the home shard of a lost wallet. */
  RESTORE(24),
  /** Wallet, first skipped serial: the serial after those that a restore skipped. */
  SERIAL_GAP(25),
  /** Payer, serial: the claims for that serial. Payer, -1, allowance id: the sum of its claims. */
  RESTORE_CLAIM(26),
  /** Removal time, wallet, first serial: an allowance that payees should decline. */
  DENIED_ALLOWANCE(27),
  /** No fields: the next wallet that the first scan for {@link #DENIED_ALLOWANCE} reads. */
  DENIAL_BACKFILL(28),
  /** Wallet, external reference: the answer to a refused transaction. */
  REFUSED_TRANSACTION(30),
  /** Digest of a {@code ResolveWalletReference}: its refusal, before entry format 5. */
  REFUSED_RESOLUTION(31),
  /**
   * Digest of a wallet's reference and a transaction's: the refusal before the registration. With
   * an empty transaction reference: marks a wallet reference that any transaction named that early.
   */
  EARLY_WRITE(73),
  /** Wallet: marks one that has no {@link #EARLY_WRITE} on its directory shard. */
  NO_EARLY_WRITES(74),
  /** Wallet: marks an id that this directory shard never assigns. */
  EXCLUDED_ID(75),
  /** Digest of a payment id and a claim's reference: the claim's refusal. */
  REFUSED_CLAIM(32),
  /** Digest of a request: the answer to its {@code PutDocumentOnce}. */
  DOCUMENT_ANSWER(33),
  /** Wallet, refund id: the refund's answer. */
  REFUND_ANSWER(34),
  /** Wallet: the number of its refused refunds. Wallet, slot: one of the latest. */
  REFUSED_REFUND(35),
  /** Wallet, key version: a replaced primary key with its latest signed write. */
  FORMER_KEY(36),
  /** Wallet, name: the {@code DeviceRecord}. */
  DEVICE(37),
  /** Wallet, device id: the device's name. */
  DEVICE_NAME(38),
  /** Wallet, name: marks a name that was revoked before any device had it. */
  RESERVED_DEVICE_NAME(39),
  /** Wallet, payment id: the {@code RecordDecline}, until the payment is refunded in full. */
  DECLINE(90),
  /** Wallet, archive index: the {@code EventNote} of the wallet's record. */
  EVENT_NOTE(110),
  /** Wallet, external reference: digests of the other arguments of a transfer or chargeback. */
  TRANSFER_ARGUMENTS(111),
  /** No fields: whether the shard writes no {@link AccountEvents}. */
  MONEY_ONLY_FEED(112),
  /** No fields: the shard's time at the latest fraud. */
  LATEST_FRAUD_TIME(113),
  /** No fields: the {@code ShardControls}, if the policy has any. */
  CONTROLS(116),
  /** Id: the {@code HeldTransaction}. */
  HELD_TRANSACTION(117),
  /** Wallet: its {@link SettingsRows.Row}, once it has been amended. */
  WALLET_SETTINGS(118),
  /** Wallet, external reference: a digest of the amendment's fields. */
  AMENDMENT_ARGUMENTS(119),
  /** Wallet: its loads of the last 24 hours, if its profile limits them. */
  RECENT_LOADS(120),
  /** Digest of an erased external reference: the wallet registered under it. */
  ERASED_REGISTRATION(121),
  /** Kind: one of the {@link PaymentCounts}. */
  PAYMENT_COUNT(91),
  /** Consumer name: the refusal of every later {@code SetFeedCursor}. */
  CLOSED_CONSUMER(40),
  /** Digest of a key replacement, or of a wallet and a device name: the refusal. */
  REFUSED_KEY_CHANGE(41),
  /** Wallet: its latest {@code StatusCause}. */
  STATUS_CAUSE(42),
  /** No fields: the {@link ClockState}. */
  CLOCK(22),
  /** No fields: the latest {@code SetSilentGateways}. */
  SILENT_GATEWAYS(23),
  /** Payer, serial, payment id: the standing of a claim that is not simply payable. */
  CLAIM_STANDING(50),
  /** Payer, allowance id: its terms, and how much of it claims may take. */
  CLAIMED_ALLOWANCE(51),
  /** Id: the {@code OpenWrite.Entry}. */
  OPEN_WRITE(52),
  /** Id, optionally the digest of a request: the refusal of a cancelled open write. */
  CANCELLED_WRITE(53),
  /** Wallet, serial floor: the number of its refunds that were opened since that restore. */
  OPEN_REFUND_COUNT(54),
  /** Write id, digest of a request: marks a request that is open under that write. */
  OPEN_REQUEST(80),
  /** Payment id: marks a payment that is paid as a claim, and so no longer compensated. */
  CLOSED_COMPENSATION(81),
  /** Consumer name: the serial floor of the first restore that it has not allowed for. */
  SUSPENDED_CONSUMER(82),
  /** No fields: the shard count under which the cluster assigned wallet ids before its restore. */
  HOME_SHARD_COUNT(83),
  /**
   * No fields: the serial floor of an earlier restore whose recovery period the latest continues.
   */
  FIRST_RECOVERY_FLOOR(84),
  /** No fields: marks that the restore could not tell the shard count of every lost wallet. */
  AMBIGUOUS_WALLET_IDS(85),
  /** Wallet, public key: marks a key whose repeated replacement a later one had made obsolete. */
  SKIPPED_KEY(86),
  /** Archive index: the feed position of the first record after a restore. */
  FEED_GAP(55),
  /** Wallet: the bank's latest status change, on a restored shard. */
  LATEST_STATUS_CHANGE(56),
  /** Wallet: the {@code StatusCause} of its latest fraud, on a restored shard. */
  LATEST_FRAUD(57),
  /** Wallet, serial floor: the number of its refunds that were held since that restore. */
  HELD_REFUND_COUNT(58),
  /** Wallet: the serial from which its posting list has all payments that it made. */
  FIRST_POSTED_SERIAL(70),
  /** Block, wallet: a {@link BlockTotals.Summary}. */
  BLOCK_TOTAL(131),
  /** The entries of the last block of {@link BlockTotals}. */
  OPEN_BLOCK(132),
  /** Archive index: the start of one of the {@link TimeRuns}, with the shard's time before it. */
  TIME_RUN(71),
  /**
   * Wallet, last serial: the number of frauds beyond its evidence. With a payment id: its proof.
   */
  FURTHER_FRAUD(72),
  /** No fields: the state of {@link Expiry}. */
  EXPIRY(92),
  /** No fields: the state of the {@link LegacyExpiryHold}. */
  EXPIRY_HOLD(21);

  static final byte[] NO_VALUE = new byte[0];

  private final byte code;

  Table(int code) {
    this.code = (byte) code;
  }

  byte[] createKey(long... fields) {
    return createKey(NO_VALUE, fields);
  }

  /** Returns the key of {@code fields} followed by {@code suffix}. */
  byte[] createKey(String suffix, long... fields) {
    return createKey(suffix.getBytes(StandardCharsets.UTF_8), fields);
  }

  /** Returns the key of {@code fields} followed by {@code suffix}. */
  byte[] createKey(byte[] suffix, long... fields) {
    int suffixOffset = 1 + fields.length * Long.BYTES;
    byte[] key = new byte[suffixOffset + suffix.length];
    key[0] = code;
    for (int index = 0; index < fields.length; index++) {
      BigEndian.setLong(key, 1 + index * Long.BYTES, fields[index]);
    }
    System.arraycopy(suffix, 0, key, suffixOffset, suffix.length);
    return key;
  }

  boolean mayHaveRows(RowStore rows) {
    return rows.mayHaveRows(code);
  }

  /** Returns the smallest key after this table. */
  byte[] createEndKey() {
    return new byte[] {(byte) (code + 1)};
  }

  static long getField(byte[] key, int fieldIndex) {
    return BigEndian.getLong(key, 1 + fieldIndex * Long.BYTES);
  }
}
