package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.AddOpenWrite;
import org.offpay.ledger.api.command.CloseOpenWrite;
import org.offpay.ledger.api.query.ListOpenWrites;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.crypto.Sha256;

/**
 * Keeps a write undecided where it would be refused for good, during the recovery period after a
 * restore. A shard cannot tell a repeated write from a new one, and what a repeated write depends
 * on may come back after it. The write stays listed until an attempt succeeds or the operator
 * cancels it.
 */
record OpenWrites(RowStore rows, ShardFormat format, ShardClock clock, RestoreState restore) {
  void addHandlers(RequestHandlers handlers) {
    handlers.add(
        AddOpenWrite.class,
        command -> {
          if (!isClosedCompensation(command.write())) {
            addWrite(command.write(), command.cause());
          }
          return new Done();
        });
    handlers.add(CloseOpenWrite.class, this::closeWrite);
    handlers.add(ListOpenWrites.class, this::listWrites);
  }

  boolean isRecovering() {
    return isEnabled()
        && clock.getConfirmedTimeMillis() < restore.getPoint().getRecoveryEndMillis();
  }

  /**
   * Runs an attempt of {@code write} unless that is cancelled, and closes it if the attempt
   * succeeds.
   */
  <R> R runAttempt(OpenWrite write, Supplier<R> attempt) {
    if (!isEnabled()) {
      return attempt.get();
    }
    byte[] id = write.computeId();
    replayCancellation(id);
    R result = attempt.get();
    closeWrite(new CloseOpenWrite(id, false));
    return result;
  }

  /**
   * As {@link #runAttempt}, for a write whose id a new request can share. All attempts of one
   * request have an equal {@code request}, so a cancellation binds only those that were open.
   */
  <R> R runRequest(OpenWrite write, Object request, Supplier<R> attempt) {
    if (!isEnabled() || !format.isAtLeast(EntryFormat.V5)) {
      return runAttempt(write, attempt);
    }
    requireNotCancelled(write, request);
    // The requests of a write that an earlier release opened stay unknown.
    boolean recordsRequests =
        findWrite(write) == null || !listOpenRequests(write.computeId()).isEmpty();
    try {
      return runAttempt(write, attempt);
    } catch (RefusalException e) {
      if (e.getCode() == RefusalCode.WRITE_OPEN && recordsRequests) {
        rows.put(Table.OPEN_REQUEST.createKey(computeRequestId(write, request)), Table.NO_VALUE);
      }
      throw e;
    }
  }

  void requireNotCancelled(OpenWrite write, Object request) {
    if (isEnabled()) {
      replayCancellation(write.computeId());
      replayCancellation(computeRequestId(write, request));
    }
  }

  void removeCancellation(OpenWrite write) {
    byte[] key = Table.CANCELLED_WRITE.createKey(write.computeId());
    if (isEnabled() && rows.get(key) != null) {
      rows.delete(key);
    }
  }

  private void replayCancellation(byte[] id) {
    Reply.Refusal refusal =
        Rows.read(rows, Table.CANCELLED_WRITE.createKey(id), Reply.Refusal.class);
    if (refusal != null) {
      throw new RefusalException(refusal.code(), refusal.message());
    }
  }

  private static byte[] computeRequestId(OpenWrite write, Object request) {
    byte[] digest = Sha256.computeDigest(Cbor.encode(request));
    return ByteBuffer.allocate(OpenWrite.ID_LENGTH + digest.length)
        .put(write.computeId())
        .put(digest)
        .array();
  }

  /** Returns the ids of the requests that got {@code WRITE_OPEN} under the write {@code id}. */
  private List<byte[]> listOpenRequests(byte[] id) {
    byte[] fromKey = Table.OPEN_REQUEST.createKey(id);
    byte[] toKey = Arrays.copyOf(fromKey, fromKey.length + Limits.DIGEST_LENGTH + 1);
    Arrays.fill(toKey, fromKey.length, toKey.length, (byte) 0xFF);
    return Rows.list(
        rows,
        fromKey,
        toKey,
        Integer.MAX_VALUE,
        (key, value) -> Arrays.copyOfRange(key, 1, key.length));
  }

  /** A gateway lists a compensation in a second step, which a cancellation can precede. */
  private boolean isClosedCompensation(OpenWrite write) {
    return format.isAtLeast(EntryFormat.V5)
        && write.kind() == OpenWriteType.COMPENSATION
        && findWrite(write) == null
        && listOpenRequests(write.computeId()).isEmpty();
  }

  /** Returns the stored write that has the id of {@code write}. */
  @Nullable OpenWrite findWrite(OpenWrite write) {
    OpenWrite.Entry entry = isEnabled() ? findEntry(write.computeId()) : null;
    return entry == null ? null : entry.write();
  }

  /**
   * Returns whether the refusal of {@code write} with {@code code} may be due to the order of
   * repetition.
   */
  boolean isDeferred(OpenWrite write, RefusalCode code) {
    // These caps come from the policy, whose change the restore may have lost, or depend on the
    // order of writes.
    boolean hasMutableCap =
        write.kind() == OpenWriteType.COMPENSATION
            || (format.isAtLeast(EntryFormat.V6)
                && (write.kind() == OpenWriteType.DEPOSIT
                    || write.kind() == OpenWriteType.TRANSFER));
    return (code != RefusalCode.LIMIT_EXCEEDED || hasMutableCap)
        && (isRecovering() || findWrite(write) != null);
  }

  /**
   * Lists {@code write} and throws {@code WRITE_OPEN}, or returns if {@code refusal} is to be its
   * answer.
   */
  void deferRefusal(OpenWrite write, Reply.Refusal refusal) {
    if (isDeferred(write, refusal.code())) {
      throw openWrite(write, refusal);
    }
    removeWrite(write);
  }

  /**
   * Keeps {@code write} open, as {@link #deferRefusal} does, until its wallet is registered again.
   */
  void deferUnknownWallet(OpenWrite write) {
    deferRefusal(
        write,
        new Reply.Refusal(
            RefusalCode.UNKNOWN_WALLET, "wallet " + write.wallet() + " is not registered"));
  }

  boolean isHeld(OpenWrite write) {
    OpenWrite.Entry entry = findEntry(write.computeId());
    return entry != null && entry.isHeld();
  }

  boolean isHeld(OpenWrite write, RefusalCode cause) {
    OpenWrite.Entry entry = findEntry(write.computeId());
    return entry != null && entry.isHeld() && entry.cause().code() == cause;
  }

  /**
   * Lists {@code write} for the operator's decision. No later attempt changes what is being
   * reviewed.
   */
  void holdWrite(OpenWrite write, Reply.Refusal cause) {
    if (!isHeld(write)) {
      rows.put(
          Table.OPEN_WRITE.createKey(write.computeId()),
          Cbor.encode(new OpenWrite.Entry(write, cause, clock.getTimeMillis(), true)));
    }
  }

  /** A restore may have lost the cancellation of any write that is open in its backup. */
  void holdAllWrites() {
    for (OpenWrite.Entry entry :
        Rows.list(
            rows,
            Table.OPEN_WRITE.createKey(),
            Table.OPEN_WRITE.createEndKey(),
            Integer.MAX_VALUE,
            (key, value) -> Cbor.decode(value, OpenWrite.Entry.class))) {
      rows.put(
          Table.OPEN_WRITE.createKey(entry.write().computeId()),
          Cbor.encode(
              new OpenWrite.Entry(entry.write(), entry.cause(), entry.openedAtMillis(), true)));
    }
  }

  void removeWrite(OpenWrite write) {
    if (findWrite(write) != null) {
      closeWrite(new CloseOpenWrite(write.computeId(), false));
    }
  }

  /** Lists {@code write}, and returns the answer to its attempt. */
  RefusalException openWrite(OpenWrite write, Reply.Refusal cause) {
    addWrite(write, cause);
    return createAnswer(cause);
  }

  static RefusalException createAnswer(Reply.Refusal cause) {
    return new RefusalException(RefusalCode.WRITE_OPEN, cause.message());
  }

  void addWrite(OpenWrite write, Reply.Refusal cause) {
    byte[] id = write.computeId();
    OpenWrite.Entry known = findEntry(id);
    OpenWrite.Entry entry =
        known != null && known.write().amount() == write.amount()
            ? new OpenWrite.Entry(known.write(), cause, known.openedAtMillis(), known.isHeld())
            : new OpenWrite.Entry(write, cause, clock.getTimeMillis(), false);
    rows.put(Table.OPEN_WRITE.createKey(id), Cbor.encode(entry));
  }

  private boolean closeWrite(CloseOpenWrite command) {
    OpenWrite.Entry entry = findEntry(command.id());
    List<byte[]> requestIds = listOpenRequests(command.id());
    requestIds.forEach(requestId -> rows.delete(Table.OPEN_REQUEST.createKey(requestId)));
    if (entry == null) {
      return false;
    }
    rows.delete(Table.OPEN_WRITE.createKey(command.id()));
    OpenWriteType kind = entry.write().kind();
    if (command.cancels() && (kind.isTransaction() || kind == OpenWriteType.REFUND)) {
      rows.put(Table.CANCELLED_WRITE.createKey(command.id()), Cbor.encode(entry.cause()));
    } else if (command.cancels() && format.isAtLeast(EntryFormat.V5)) {
      cancelRequests(entry.write(), requestIds);
    }
    return true;
  }

  /** The refusal's code is one that no gateway takes for a reason to open the write again. */
  private void cancelRequests(OpenWrite write, List<byte[]> requestIds) {
    String remedy =
        switch (write.kind()) {
          case COMPENSATION -> requestIds.isEmpty() ? "" : "; use a new external_reference";
          case KEY_REPLACEMENT -> "; send a new external_reference";
          case DEVICE -> "; use another device name";
          default -> "";
        };
    byte[] refusal =
        Cbor.encode(
            new Reply.Refusal(
                RefusalCode.REFERENCE_CONFLICT, "an operator has cancelled this request" + remedy));
    List<byte[]> ids =
        switch (write.kind()) {
          // A device whose revocation is refused must never be added.
          case DEVICE ->
              List.of(
                  write.computeId(),
                  write
                      .withReference(write.reference().replaceFirst("^revoke ", "add "))
                      .computeId());
          case KEY_REPLACEMENT ->
              requestIds.isEmpty() ? List.of(computeRequestId(write, write.details())) : requestIds;
          default -> requestIds.isEmpty() ? List.of(write.computeId()) : requestIds;
        };
    ids.forEach(id -> rows.put(Table.CANCELLED_WRITE.createKey(id), refusal));
  }

  private ListOpenWrites.Result listWrites(ListOpenWrites query) {
    return new ListOpenWrites.Result(
        Rows.list(
            rows,
            Table.OPEN_WRITE.createKey(query.fromId()),
            Table.OPEN_WRITE.createEndKey(),
            query.limit(),
            (key, value) -> Cbor.decode(value, OpenWrite.Entry.class)));
  }

  private OpenWrite.@Nullable Entry findEntry(byte[] id) {
    return Rows.read(rows, Table.OPEN_WRITE.createKey(id), OpenWrite.Entry.class);
  }

  boolean isEnabled() {
    return restore.isRestored() && format.isAtLeast(EntryFormat.V4);
  }
}
