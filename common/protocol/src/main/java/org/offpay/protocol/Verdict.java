package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;

/**
 * The bank's signed answer to a packet. With outcome {@code SETTLED} it is a receipt.
 *
 * @param decidedAtMillis the time of a recorded decision, otherwise 0
 */
public record Verdict(
    VerdictSubject subject,
    Outcome outcome,
    long decidedAtMillis,
    int signingKeyId,
    Signature signature)
    implements BankSigned {
  public static final int LENGTH = 109;

  public static Verdict decode(byte[] encoded) {
    return ByteReader.parseMessage("verdict", encoded, Verdict::readFrom);
  }

  public static Verdict readFrom(ByteReader reader) {
    boolean isPacketDigest = reader.requireVersion(Protocol.VERSION).readBoolean();
    byte[] subject = reader.readBytes(VerdictSubject.LENGTH);
    return new Verdict(
        isPacketDigest ? new PacketDigest(subject) : new PaymentId(subject),
        reader.readCode("outcome", Outcome.values(), Outcome::getCode),
        reader.readInt64(),
        reader.readUint16(),
        Signature.readFrom(reader));
  }

  public boolean isReceipt() {
    return outcome == Outcome.SETTLED;
  }

  @Override
  public Domain getDomain() {
    return Domain.VERDICT;
  }

  @Override
  public byte[] encodeBody() {
    return encodeBody(subject, outcome, decidedAtMillis, signingKeyId);
  }

  static byte[] encodeBody(
      VerdictSubject subject, Outcome outcome, long decidedAtMillis, int signingKeyId) {
    return Protocol.startMessage(LENGTH - Signature.LENGTH)
        .writeBoolean(subject instanceof PacketDigest)
        .writeBytes(subject)
        .writeUint8(outcome.getCode())
        .writeInt64(decidedAtMillis)
        .writeUint16(signingKeyId)
        .toBytes();
  }
}
