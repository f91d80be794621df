package org.offpay.ledger;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.RemoveFeedConsumer;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedPositions;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ReadFeedExtent;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * Writes a shard's events to its archive, and decides how much of the archive to retain. Its state
 * has the archive's positions, and its requests and results have {@link FeedPositions}.
 */
final class Feed {
  private static final int MAX_CONSUMER_COUNT = 64;

  /** Lets a reader tell the gap of a restore from missing records. */
  private static final long MIN_GAP_LENGTH = 1_000_000;

  /**
   * A statement page reads all of a payer's lower serials. Payments with higher ones, which few
   * wallets reach, are in the payer's posting list too, so a page's cost is bounded.
   */
  static final long MIN_POSTED_SERIAL = 16_384;

  private final RowStore rows;
  private final ShardFormat format;
  private final Archive archive;
  private final RowQueue pins;
  private final BlockTotals totals;
  private final NavigableMap<String, FeedCursor> cursors = new TreeMap<>();
  private final byte[] paymentRecord = new byte[FeedCodec.RECORD_LENGTH];
  private FeedPositions positions;
  private TimeRuns timeRuns;
  private @Nullable Attribution attribution;
  private long startPosition;
  private long endPosition;

  /** The records before this position are past retention. */
  private long expiredPosition;

  Feed(RowStore rows, ShardFormat format, Archive archive, State state) {
    this.rows = rows;
    this.format = format;
    this.archive = archive;
    this.pins = new RowQueue(rows, Table.ARCHIVE_PIN);
    this.totals = new BlockTotals(rows);
    this.positions = readPositions(rows);
    this.timeRuns = TimeRuns.read(rows);
    this.startPosition = state.startPosition();
    this.endPosition = state.endPosition();
    this.expiredPosition = state.expiredPosition();
    state.cursors().forEach(cursor -> cursors.put(cursor.consumer(), cursor));
    // Lets the archive distinguish a lost record from one that is past retention.
    archive.truncateBefore(startPosition);
  }

  record State(
      long startPosition, long endPosition, long expiredPosition, List<FeedCursor> cursors) {}

  State getState() {
    return new State(startPosition, endPosition, expiredPosition, List.copyOf(cursors.values()));
  }

  static FeedPositions readPositions(RowReader rows) {
    return new FeedPositions(
        Rows.list(
            rows,
            Table.FEED_GAP.createKey(),
            Table.FEED_GAP.createEndKey(),
            Integer.MAX_VALUE,
            (key, value) ->
                new FeedPositions.Gap(Table.getField(key, 0), Cbor.decode(value, Long.class))));
  }

  BlockTotals getTotals() {
    return totals;
  }

  FeedPositions getPositions() {
    return positions;
  }

  /** Gives the next record a position of at least {@code minPosition}. */
  void skipPositions(long minPosition) {
    addGap(endPosition, minPosition);
  }

  /** See {@link RestoredLedger#renumberFeed}. */
  long renumberRecords(long maxIndex, long minPosition) {
    long index = Math.max(startPosition, maxIndex);
    if (index >= endPosition) {
      return endPosition;
    }
    positions.gaps().stream()
        .filter(gap -> gap.index() > index)
        .forEach(gap -> rows.delete(Table.FEED_GAP.createKey(gap.index())));
    addGap(index, minPosition);
    return index;
  }

  private void addGap(long index, long minPosition) {
    long position = Math.max(minPosition, positions.toPosition(endPosition) + MIN_GAP_LENGTH);
    rows.put(Table.FEED_GAP.createKey(index), Cbor.encode(position));
    positions = readPositions(rows);
  }

  /** Starts the first of the {@link TimeRuns}, and another when the shard's time moves back. */
  void recordTimeChange(long previousMillis, long timeMillis) {
    if ((timeRuns.starts().isEmpty() || timeMillis < previousMillis)
        && format.isAtLeast(EntryFormat.V5)) {
      rows.put(Table.TIME_RUN.createKey(endPosition), Cbor.encode(previousMillis));
      timeRuns = TimeRuns.read(rows);
    }
  }

  /** Notes a wallet's first allowance whose payments are posted from its issue on. */
  void recordAllowance(AllowanceTerms terms) {
    if (isPosted(terms.getLastSerial()) && getFirstPostedSerial(terms.wallet()) == Long.MAX_VALUE) {
      rows.put(
          Table.FIRST_POSTED_SERIAL.createKey(terms.wallet().value()),
          Cbor.encode(Math.max(MIN_POSTED_SERIAL, terms.firstSerial())));
    }
  }

  /** Returns the serial from which the posting list of {@code payer} has all of its payments. */
  long getFirstPostedSerial(WalletId payer) {
    Long serial = Rows.read(rows, Table.FIRST_POSTED_SERIAL.createKey(payer.value()), Long.class);
    return serial == null ? Long.MAX_VALUE : serial;
  }

  private boolean isPosted(long serial) {
    return serial >= MIN_POSTED_SERIAL && format.isAtLeast(EntryFormat.V5);
  }

  ArchiveQueries openQueries(ArchiveQueries.NoteReader notes) {
    return new ArchiveQueries(archive, notes, positions, timeRuns, startPosition, endPosition);
  }

  void addConsumer(String name) {
    cursors.putIfAbsent(name, new FeedCursor(name, startPosition));
  }

  /** See {@link RestoredLedger#rewindFeedConsumers}. */
  long rewindConsumers(long maxIndex) {
    long limit = Math.max(startPosition, maxIndex);
    cursors.replaceAll((name, cursor) -> new FeedCursor(name, Math.min(cursor.position(), limit)));
    return cursors.values().stream().mapToLong(FeedCursor::position).min().orElse(endPosition);
  }

  /** {@code registrationListener} gets the name of each new consumer. */
  void addHandlers(RequestHandlers handlers, Consumer<String> registrationListener) {
    handlers.add(SetFeedCursor.class, command -> setCursor(command, registrationListener));
    handlers.add(
        SetFeedStart.class,
        command -> {
          if (endPosition == 0 && positions.gaps().isEmpty()) {
            skipPositions(command.position());
          }
          return new Done();
        });
    handlers.add(RemoveFeedConsumer.class, this::removeConsumer);
    handlers.add(
        ListFeedConsumers.class,
        query ->
            new ListFeedConsumers.Result(
                cursors.values().stream().map(this::describeCursor).toList()));
    handlers.add(ReadFeedExtent.class, query -> new ReadFeedExtent.Result(positions, endPosition));
  }

  /** Appends a decision, and indexes it for the statements of both parties. */
  void appendPayment(
      PaymentView payment, AllowanceRow allowance, long packedDecision, boolean isSettled) {
    payment.encodeRecord(packedDecision, paymentRecord);
    if (allowance.getArchiveGroup() < selectFirstGroup()) {
      allowance.setArchiveGroup(archive.allocateGroup());
    }
    long position = advanceEnd(archive.appendPayment(paymentRecord, allowance.getArchiveGroup()));
    archive.indexSerial(payment.getPayer(), payment.getSerial(), position);
    if (isSettled) {
      archive.indexWallet(payment.getPayee(), position);
      if (payment.getPayee() == payment.getPayer()) {
        totals.addOtherRecord(payment.getPayee(), position);
      } else {
        totals.addSale(payment.getPayee(), payment.getAmount());
      }
    }
    if (isPosted(payment.getSerial()) && !(isSettled && payment.getPayee() == payment.getPayer())) {
      archive.indexWallet(payment.getPayer(), position);
    }
    if ((isSettled || payment.getPayee() == payment.getPayer())
        && format.isAtLeast(EntryFormat.V5)) {
      archive.indexWallet(
          DevicePostings.computeKey(
              payment.getPayee(), payment.getLong(PaymentLayout.REQUEST_ID_OFFSET)),
          position);
    }
  }

  long append(FeedEvent event) {
    return appendRecord(FeedCodec.encode(event), event.wallet(), event.wallet().value());
  }

  /** Appends an event to a posting list that no statement reads. */
  void appendAccountEvent(FeedEvent.AccountEvent event) {
    appendRecord(
        FeedCodec.encode(event), event.wallet(), DevicePostings.computeAccountKey(event.wallet()));
  }

  /** Gives each record that is appended from now on a note, or none if {@code next} is null. */
  void setAttribution(@Nullable Attribution next) {
    attribution = next;
  }

  @Nullable Attribution getAttribution() {
    return attribution;
  }

  /** Appends the {@code record} of money that moved from {@code sender} to {@code recipient}. */
  void appendTransfer(byte[] record, WalletId sender, WalletId recipient) {
    long position = appendRecord(record, sender, sender.value());
    if (!recipient.equals(sender)) {
      archive.indexWallet(recipient.value(), position);
      totals.addOtherRecord(recipient.value(), position);
    }
    if (format.isAtLeast(EntryFormat.V5)) {
      for (long key : DevicePostings.listTransferKeys(record)) {
        archive.indexWallet(key, position);
      }
    }
  }

  /** Stores {@code note} for the latest record, which starts from {@code wallet}. */
  void annotateLastRecord(WalletId wallet, EventNote note) {
    rows.put(Table.EVENT_NOTE.createKey(wallet.value(), endPosition - 1), Cbor.encode(note));
  }

  Optional<byte[]> findNote(WalletId wallet, long index) {
    return Optional.ofNullable(rows.get(Table.EVENT_NOTE.createKey(wallet.value(), index)));
  }

  /** Returns the record of a serial that an unretired allowance has marked as decided. */
  byte[] readDecision(PaymentView payment) {
    long position = archive.findSerial(payment.getPayer(), payment.getSerial());
    byte[] record = position == Archive.NO_POSITION ? null : archive.awaitRecord(position);
    if (record == null) {
      throw new IllegalStateException(
          "the archive lacks decided serial "
              + payment.getSerial()
              + " of wallet "
              + new WalletId(payment.getPayer()));
    }
    return record;
  }

  /** Retains the records from an allowance's issue on, which include all of its decisions. */
  void pin(long issuePosition) {
    pins.add(Table.ARCHIVE_PIN.createKey(issuePosition), Table.NO_VALUE);
  }

  /** Notes that an allowance has retired, and so everything up to its release is past retention. */
  void unpin(long issuePosition, long releasePosition) {
    pins.remove(Table.ARCHIVE_PIN.createKey(issuePosition));
    expiredPosition = Math.max(expiredPosition, releasePosition + 1);
  }

  /**
   * Drops the records that are past retention, pinned by no allowance and read by every consumer.
   */
  void truncate() {
    if (expiredPosition <= startPosition) {
      return;
    }
    long position = Math.min(expiredPosition, pins.getFirstPriority());
    for (FeedCursor cursor : cursors.values()) {
      position = Math.min(position, cursor.position());
    }
    if (position > startPosition) {
      startPosition = position;
      archive.truncateBefore(position);
    }
  }

  private FeedCursor setCursor(SetFeedCursor command, Consumer<String> registrationListener) {
    Limits.requireRange("position", command.position(), 0, positions.toPosition(endPosition));
    long index = positions.toIndex(command.position());
    FeedCursor previous = cursors.get(command.consumer());
    if (previous == null) {
      requireRegistrable(command.consumer());
      registrationListener.accept(command.consumer());
    }
    long minPosition = previous == null ? startPosition : previous.position();
    FeedCursor cursor = new FeedCursor(command.consumer(), Math.max(minPosition, index));
    cursors.put(command.consumer(), cursor);
    return describeCursor(cursor);
  }

  private FeedCursor describeCursor(FeedCursor stored) {
    return new FeedCursor(stored.consumer(), positions.toCursor(stored.position()));
  }

  private Done removeConsumer(RemoveFeedConsumer command) {
    cursors.remove(command.consumer());
    new SuspendedConsumers(rows).resumeConsumer(command.consumer());
    closeName(
        command.consumer(),
        new Reply.Refusal(
            RefusalCode.REFERENCE_CONFLICT,
            "consumer " + command.consumer() + " was removed; register under a new name"));
    return new Done();
  }

  private void requireRegistrable(String consumer) {
    Reply.Refusal refusal =
        Rows.read(rows, Table.CLOSED_CONSUMER.createKey(consumer), Reply.Refusal.class);
    if (refusal == null && cursors.size() == MAX_CONSUMER_COUNT) {
      refusal =
          new Reply.Refusal(
              RefusalCode.LIMIT_EXCEEDED,
              "the feed already has "
                  + MAX_CONSUMER_COUNT
                  + " consumers; remove one, then use a new name");
      closeName(consumer, refusal);
    }
    if (refusal != null) {
      throw new RefusalException(refusal.code(), refusal.message());
    }
  }

  /** A name is used once, so a delayed registration or removal cannot undo a later request. */
  private void closeName(String consumer, Reply.Refusal refusal) {
    byte[] key = Table.CLOSED_CONSUMER.createKey(consumer);
    if (format.isAtLeast(EntryFormat.V3) && rows.get(key) == null) {
      rows.put(key, Cbor.encode(refusal));
    }
  }

  private long appendRecord(byte[] record, WalletId wallet, long postingKey) {
    selectFirstGroup();
    long position = advanceEnd(archive.append(record));
    archive.indexWallet(postingKey, position);
    totals.addOtherRecord(postingKey, position);
    if (attribution != null) {
      annotateLastRecord(wallet, new EventNote(attribution, "", null));
    }
    return position;
  }

  /** Prepares the archive for an append, and returns the lowest group that it may go to. */
  private long selectFirstGroup() {
    if (!format.isAtLeast(EntryFormat.V6)) {
      return 0;
    }
    archive.startSharedGroups();
    return Archive.FIRST_SHARED_GROUP;
  }

  private long advanceEnd(long position) {
    if (position != endPosition) {
      throw new IllegalStateException(
          "the archive appended at position " + position + ", but the feed ends at " + endPosition);
    }
    if (position % BlockTotals.BLOCK_RECORD_COUNT == 0 && format.isAtLeast(EntryFormat.V6)) {
      totals.startBlock(position, startPosition);
    }
    return endPosition++;
  }
}
