package org.offpay.relay;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.relay.store.RelayRecord.StoredDenyList;
import org.offpay.relay.wire.ContactCodec;
import org.offpay.relay.wire.ContactMessage;

/**
 * One side's part in passing the newer deny list. The responder describes its list in a field of
 * its hello that earlier releases ignore, so such a peer is never sent a message that it cannot
 * parse.
 */
final class DenyListExchange {
  /**
   * A relay keeps a list this long for each entry, so lists cost it about 1 radio byte a second.
   */
  static final long MIN_AGE_MILLIS_PER_ENTRY = TimeUnit.SECONDS.toMillis(5);

  private final RelayState state;
  private boolean isListQueued;
  private boolean hasRequestedList;
  private int sentByteCount;

  private record Status(long issuedAtMillis, long checksum, boolean acceptsList) {
    static final int FIELD_COUNT = 2;

    /** The lowest bit of the second field is {@code acceptsList}. */
    static Status decode(long[] fields) {
      return new Status(fields[0], fields[1] >>> 1, (fields[1] & 1) != 0);
    }

    long[] encode() {
      return new long[] {issuedAtMillis, (checksum << 1) | (acceptsList ? 1 : 0)};
    }

    boolean isOutdatedBy(Status other) {
      return acceptsList && issuedAtMillis < other.issuedAtMillis && checksum != other.checksum;
    }
  }

  DenyListExchange(RelayState state) {
    this.state = state;
  }

  /** Returns the values for the responder's hello. */
  long[] encodeStatus() {
    sentByteCount += Status.FIELD_COUNT * Long.BYTES;
    return getStatus().encode();
  }

  /**
   * Compares the responder's list with the initiator's, and starts a transfer in either direction.
   */
  void acceptStatus(long[] fields, boolean peerLackedKeys, Consumer<ContactMessage> output) {
    if (fields.length < Status.FIELD_COUNT) {
      return;
    }
    Status local = getStatus();
    Status peer = Status.decode(fields);
    // A peer that did not know of a restore may have stated the date of the old cluster's list.
    boolean isDateInDoubt = peerLackedKeys && !RestoreEpoch.listEpochs(state.getKeys()).isEmpty();
    isListQueued =
        (isDateInDoubt ? new Status(0, peer.checksum(), peer.acceptsList()) : peer)
            .isOutdatedBy(local);
    hasRequestedList = local.isOutdatedBy(peer);
    if (hasRequestedList) {
      output.accept(countBytes(new ContactMessage.DenyListRequest()));
    }
  }

  void queueList() {
    isListQueued = true;
  }

  boolean hasRequestedList() {
    return hasRequestedList;
  }

  boolean hasQueuedList() {
    return isListQueued;
  }

  @Nullable ContactMessage pollList() {
    if (!isListQueued) {
      return null;
    }
    isListQueued = false;
    return state
        .findDenyList()
        .map(stored -> countBytes(new ContactMessage.DenyListCopy(stored.list())))
        .orElse(null);
  }

  int getSentByteCount() {
    return sentByteCount;
  }

  private ContactMessage countBytes(ContactMessage message) {
    sentByteCount += Short.BYTES + ContactCodec.encodeMessage(message).length;
    return message;
  }

  private Status getStatus() {
    StoredDenyList stored = state.findDenyList().orElse(null);
    if (stored == null) {
      return new Status(0, DenyList.EMPTY_CHECKSUM, true);
    }
    DenyList list = stored.list();
    return new Status(
        list.precedesRestore(state.getKeys()) ? 0 : list.getIssuedAtMillis(),
        list.getChecksum(),
        state.computeAgeMillis(stored.storedAtMillis())
            >= list.getEntryCount() * MIN_AGE_MILLIS_PER_ENTRY);
  }
}
