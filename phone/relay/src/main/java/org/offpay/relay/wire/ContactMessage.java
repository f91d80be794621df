package org.offpay.relay.wire;

import org.offpay.protocol.DenyList;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;

/** A message between two relays. docs/phones/relay.md specifies the encodings and their order. */
public sealed interface ContactMessage {
  /** The most ids that one side reconciles, and the most symbols that it sends. */
  int MAX_ITEM_COUNT = 65_535;

  /** The most ids or symbols in one message. */
  int MAX_CHUNK_LENGTH = 1024;

  /**
   * Each side's first message.
   *
   * @param bankTag the first 4 bytes of the bank id
   * @param keysChecksum differs if the two sides know different key statements
   * @param salt chosen by the initiator, for {@link ItemIds}
   * @param coverageScore how often the sender has coverage; 255 means that it is online now
   * @param acceptedPacketCount how many packets the sender can store
   * @param sampleIds a random sample of the initiator's ids; from the responder, the state of its
   *     deny list, which relays before release 0.5.0 neither send nor read
   */
  record Hello(
      int bankTag,
      int keysChecksum,
      long salt,
      int coverageScore,
      int acceptedPacketCount,
      int itemCount,
      long[] sampleIds)
      implements ContactMessage {}

  /** A certificate that the receiver may lack. */
  record Certificate(KeyCertificate certificate) implements ContactMessage {}

  /** A revocation that the receiver may lack. */
  record Revocation(KeyRevocation revocation) implements ContactMessage {}

  /** The next symbols of the responder's sketch. */
  record Symbols(Sketch sketch) implements ContactMessage {}

  /** A part of the sender's ids or, if {@code isDifference}, of the symmetric difference. */
  record Ids(boolean isDifference, long[] ids) implements ContactMessage {}

  /** A packet, with the part of the sender's copy budget that passes to the receiver. */
  record PacketCopy(int copyBudget, byte[] packet) implements ContactMessage {}

  /** A verdict. It carries an age, because the two clocks need not agree. */
  record VerdictCopy(int ageMinutes, Verdict verdict) implements ContactMessage {}

  /** Asks for the deny list that the responder's {@link Hello} described. */
  record DenyListRequest() implements ContactMessage {}

  /** A deny list that supersedes the receiver's. */
  record DenyListCopy(DenyList list) implements ContactMessage {}

  /** Passes the turn. Two in a row without {@code hasMore} end the contact. */
  record EndOfTurn(boolean hasMore) implements ContactMessage {}
}
