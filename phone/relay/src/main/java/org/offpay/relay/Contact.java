package org.offpay.relay;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.FixedBytes;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.link.FrameEndpoint;
import org.offpay.relay.link.Reassembler;
import org.offpay.relay.routing.CoverageHistory;
import org.offpay.relay.wire.ContactCodec;
import org.offpay.relay.wire.ContactMessage;
import org.offpay.relay.wire.ContactMessage.Certificate;
import org.offpay.relay.wire.ContactMessage.EndOfTurn;
import org.offpay.relay.wire.ContactMessage.Hello;
import org.offpay.relay.wire.ContactMessage.Ids;
import org.offpay.relay.wire.ContactMessage.PacketCopy;
import org.offpay.relay.wire.ContactMessage.Revocation;
import org.offpay.relay.wire.ContactMessage.Symbols;
import org.offpay.relay.wire.ContactMessage.VerdictCopy;
import org.offpay.relay.wire.ItemIds;
import org.offpay.relay.wire.Reconciliation;

/**
 * One side of an exchange with another relay. The sides take turns: they find the difference
 * between their stores, then send verdicts and packets. Each item takes effect when its last byte
 * arrives, so a contact may be cut anywhere. {@link #close} makes the effects durable.
 *
 * <p>One thread at a time may use a contact; a relay may have several contacts at once.
 */
public final class Contact implements FrameEndpoint, AutoCloseable {
  /** Under a second of Bluetooth LE, so that a short contact serves both directions. */
  private static final int MAX_ITEMS_PER_TURN = 32;

  /** Above what two full stores exchange. It ends a contact with a peer that never stops. */
  private static final int MAX_MESSAGE_COUNT = 4 * ContactMessage.MAX_ITEM_COUNT;

  /** A sketch doubles at most 12 times before a list is shorter. */
  private static final int MAX_RECONCILIATION_TURN_COUNT = 16;

  private final RelayState state;
  private final String peerId;
  private final boolean isInitiator;
  private final Fragmenter fragmenter;
  private final DenyListExchange denyLists;
  private boolean needsDenyListComparison;
  private final Reassembler reassembler = new Reassembler();
  private final Queue<ContactMessage> controlMessages = new ArrayDeque<>();
  private @Nullable Inventory inventory;
  private @Nullable Hello peerHello;
  private boolean isLocalTurn;
  private boolean hasMore = true;
  private boolean peerHasMore = true;
  private boolean maySendPackets;
  private int acceptedPacketCount;
  private int turnItemCount;
  private int reconciliationTurnCount;
  private int receivedMessageCount;
  private int sentPacketCount;
  private int sentVerdictCount;
  private int offeredPacketCount;
  private int receivedPacketCount;
  private int receivedVerdictCount;

  Contact(RelayState state, String peerId, int mtu, boolean isInitiator) {
    this.state = state;
    this.peerId = peerId;
    this.isInitiator = isInitiator;
    fragmenter = new Fragmenter(mtu);
    denyLists = new DenyListExchange(state);
    isLocalTurn = isInitiator;
    if (isInitiator) {
      synchronized (state) {
        queueHello(state.getOptions().random().nextLong());
      }
    }
  }

  @Override
  public byte @Nullable [] pollFrame() {
    return fragmenter.pollFrame(this::pollMessage);
  }

  @Override
  public void acceptFrame(byte[] frame) throws IOException {
    try {
      Protocol.requireRange("frame length", frame.length, 1, Fragmenter.MAX_MTU);
    } catch (MalformedMessageException e) {
      throw createFailure(e);
    }
    for (byte[] message : reassembler.acceptFrame(frame)) {
      acceptEncodedMessage(message);
    }
  }

  /** Replaces {@link #pollFrame} for a transport that carries whole messages. */
  public byte @Nullable [] pollMessage() {
    synchronized (state) {
      return isLocalTurn ? ContactCodec.encodeMessage(takeMessage()) : null;
    }
  }

  /** Replaces {@link #acceptFrame} for a transport that carries whole messages. */
  public void acceptEncodedMessage(byte[] message) throws IOException {
    try {
      synchronized (state) {
        acceptMessage(ContactCodec.decodeMessage(message));
      }
    } catch (MalformedMessageException e) {
      throw createFailure(e);
    }
  }

  private IOException createFailure(MalformedMessageException cause) {
    return new IOException("contact with peer " + peerId + " failed: " + cause.getMessage(), cause);
  }

  @Override
  public boolean isFinished() {
    return !hasMore && !peerHasMore && !fragmenter.hasPendingBytes();
  }

  public ContactSummary getSummary() {
    return new ContactSummary(
        sentPacketCount,
        sentVerdictCount,
        receivedPacketCount,
        receivedVerdictCount,
        inventory == null ? 0 : inventory.getWithheldPacketCount(),
        countRefusedPackets());
  }

  /** A peer that leaves capacity unused forwards nothing more, and a depot never forwards. */
  private int countRefusedPackets() {
    if (inventory == null
        || peerHello == null
        || offeredPacketCount < acceptedPacketCount
        || (offeredPacketCount == 0 && peerHello.coverageScore() == CoverageHistory.ONLINE_SCORE)) {
      return 0;
    }
    return Math.max(0, inventory.getMissingPacketCount() - acceptedPacketCount);
  }

  /** Returns the bytes that this side has sent, or begun to send, for the deny list. */
  public int getDenyListByteCount() {
    return denyLists.getSentByteCount();
  }

  /** Saves what was transferred, whether or not the contact finished. */
  @Override
  public void close() {
    synchronized (state) {
      state.saveChanges();
    }
  }

  private ContactMessage takeMessage() {
    if (!controlMessages.isEmpty()) {
      return controlMessages.remove();
    }
    Inventory items = requireNonNull(inventory);
    ContactMessage item =
        turnItemCount++ < MAX_ITEMS_PER_TURN ? items.pollItem(maySendPackets) : null;
    if (item != null) {
      sentPacketCount += item instanceof PacketCopy ? 1 : 0;
      sentVerdictCount += item instanceof VerdictCopy ? 1 : 0;
      return item;
    }
    // The list may fill a short contact, so it follows the packets and verdicts of both sides.
    // A peer that has a list to send waits in the same way, so the side that requested it does not.
    boolean awaitsPeer = peerHasMore && !denyLists.hasRequestedList();
    ContactMessage denyList = awaitsPeer || items.hasQueuedItems() ? null : denyLists.pollList();
    if (denyList != null) {
      return denyList;
    }
    isLocalTurn = false;
    hasMore =
        !items.getReconciliation().isComplete()
            || items.hasQueuedItems()
            || denyLists.hasQueuedList();
    return new EndOfTurn(hasMore);
  }

  private void acceptMessage(ContactMessage message) {
    Protocol.requireRange("message count", ++receivedMessageCount, 1, MAX_MESSAGE_COUNT);
    if (isLocalTurn || (peerHello == null) != (message instanceof Hello)) {
      throw new MalformedMessageException(
          "message " + message.getClass().getSimpleName() + " is out of order");
    }
    if (message instanceof Hello hello) {
      acceptHello(hello);
    } else if (message instanceof Certificate statement) {
      state.addKeys(List.of(statement.certificate()), List.of());
    } else if (message instanceof Revocation statement) {
      state.addKeys(List.of(), List.of(statement.revocation()));
    } else if (message instanceof Symbols symbols) {
      requireNonNull(inventory).getReconciliation().acceptSymbols(symbols);
    } else if (message instanceof Ids ids) {
      requireNonNull(inventory).getReconciliation().acceptIds(ids);
    } else if (message instanceof PacketCopy copy) {
      offeredPacketCount++;
      receivedPacketCount += state.addPeerPacket(copy.packet(), peerId, copy.copyBudget()) ? 1 : 0;
    } else if (message instanceof VerdictCopy copy) {
      long ageMillis = TimeUnit.MINUTES.toMillis(copy.ageMinutes());
      receivedVerdictCount += state.addPeerVerdict(copy.verdict(), ageMillis) ? 1 : 0;
    } else if (message instanceof ContactMessage.DenyListRequest) {
      denyLists.queueList();
    } else if (message instanceof ContactMessage.DenyListCopy copy) {
      state.addDenyList(copy.list());
    } else {
      peerHasMore = ((EndOfTurn) message).hasMore();
      if (needsDenyListComparison) {
        // Only now, because the responder's first turn may have brought a restore epoch.
        needsDenyListComparison = false;
        Hello hello = requireNonNull(peerHello);
        denyLists.acceptStatus(
            hello.sampleIds(),
            hello.keysChecksum() != computeKeysChecksum(state.getKeys()),
            controlMessages::add);
      }
      if (hasMore || peerHasMore) {
        startTurn(requireNonNull(inventory), requireNonNull(peerHello));
      }
    }
  }

  private void acceptHello(Hello hello) {
    BankKeys keys = state.getKeys();
    if (hello.bankTag() != getBankTag(keys)) {
      throw new MalformedMessageException(
          "the peer relays for a bank other than " + keys.getBankId());
    }
    peerHello = hello;
    needsDenyListComparison = isInitiator;
    if (!isInitiator) {
      queueHello(hello.salt());
    }
    if (hello.keysChecksum() != computeKeysChecksum(keys)) {
      keys.getRevocations().forEach(revocation -> controlMessages.add(new Revocation(revocation)));
      keys.getCertificates()
          .forEach(certificate -> controlMessages.add(new Certificate(certificate)));
    }
  }

  private void queueHello(long salt) {
    inventory = new Inventory(state, new ItemIds(salt));
    Reconciliation reconciliation = inventory.getReconciliation();
    acceptedPacketCount =
        Math.min(ContactMessage.MAX_ITEM_COUNT, state.computeAvailableCount(peerId));
    controlMessages.add(
        new Hello(
            getBankTag(state.getKeys()),
            computeKeysChecksum(state.getKeys()),
            salt,
            inventory.getCoverageScore(),
            acceptedPacketCount,
            reconciliation.getItemCount(),
            isInitiator ? reconciliation.sampleIds() : denyLists.encodeStatus()));
  }

  private void startTurn(Inventory items, Hello peer) {
    isLocalTurn = true;
    turnItemCount = 0;
    Reconciliation reconciliation = items.getReconciliation();
    // The initiator's packets wait one turn, for the verdicts that the responder has on them.
    maySendPackets = !isInitiator || reconciliation.isComplete();
    if (reconciliation.isComplete()) {
      return;
    }
    Protocol.requireRange(
        "reconciliation turn count", ++reconciliationTurnCount, 1, MAX_RECONCILIATION_TURN_COUNT);
    if (isInitiator) {
      reconciliation.advanceInitiator(controlMessages::add);
    } else {
      reconciliation.advanceResponder(peer, controlMessages::add);
    }
    if (reconciliation.isComplete()) {
      items.planTransfer(peer);
    }
  }

  private static int getBankTag(BankKeys keys) {
    return readPrefix(keys.getBankId());
  }

  /** A sum, because two relays may have learned the same statements in different orders. */
  private static int computeKeysChecksum(BankKeys keys) {
    return keys.getCertificates().stream()
            .mapToInt(statement -> readPrefix(statement.signature()))
            .sum()
        + keys.getRevocations().stream()
            .mapToInt(statement -> readPrefix(statement.signature()))
            .sum();
  }

  private static int readPrefix(FixedBytes value) {
    return ByteBuffer.wrap(value.toBytes()).getInt();
  }
}
