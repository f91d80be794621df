package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;

/** An allowance with the bank's signature, which a payee verifies offline. */
public record SignedAllowance(Allowance allowance, int signingKeyId, Signature signature)
    implements AllowanceCertificate {
  public static final int LENGTH = 198;

  public static SignedAllowance decode(byte[] encoded) {
    return ByteReader.parseMessage("allowance", encoded, SignedAllowance::readFrom);
  }

  public static SignedAllowance readFrom(ByteReader reader) {
    return new SignedAllowance(readTerms(reader), reader.readUint16(), Signature.readFrom(reader));
  }

  static Allowance readTerms(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return Allowance.readLimits(
        new WalletId(reader.readInt64()),
        AllowanceId.readFrom(reader),
        WalletKey.readFrom(reader),
        reader);
  }

  @Override
  public Domain getDomain() {
    return Domain.ALLOWANCE;
  }

  @Override
  public byte[] encodeBody() {
    return encodeBody(allowance, signingKeyId);
  }

  static byte[] encodeBody(Allowance allowance, int signingKeyId) {
    return Protocol.startMessage(LENGTH - Signature.LENGTH)
        .writeInt64(allowance.wallet().value())
        .writeBytes(allowance.id().toBytes())
        .writeBytes(allowance.payerKey())
        .writeBytes(allowance.encodeLimits())
        .writeUint16(signingKeyId)
        .toBytes();
  }
}
