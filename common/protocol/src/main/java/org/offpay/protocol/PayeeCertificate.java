package org.offpay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.MalformedMessageException;

/** Binds a payee address to a key and to the name that a payer sees before paying. */
public record PayeeCertificate(
    PayeeAddress address, WalletKey key, String displayName, int signingKeyId, Signature signature)
    implements BankSigned {
  /** The longest display name, in bytes of UTF-8. */
  public static final int MAX_NAME_LENGTH = 128;

  private static final int MAX_BODY_LENGTH =
      1 + PayeeAddress.LENGTH + WalletKey.LENGTH + 2 + MAX_NAME_LENGTH + 2;

  public PayeeCertificate {
    requireValidName(displayName);
  }

  /** Refuses a name that is too long or has control characters. It may be empty. */
  public static void requireValidName(String displayName) {
    Protocol.requireRange(
        "display name length in UTF-8 bytes",
        displayName.getBytes(UTF_8).length,
        0,
        MAX_NAME_LENGTH);
    for (int index = 0; index < displayName.length(); index++) {
      if (Character.isISOControl(displayName.charAt(index))) {
        throw new MalformedMessageException(
            "display name has a control character at index " + index);
      }
    }
  }

  public static PayeeCertificate decode(byte[] encoded) {
    return ByteReader.parseMessage("payee certificate", encoded, PayeeCertificate::readFrom);
  }

  public static PayeeCertificate readFrom(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return new PayeeCertificate(
        PayeeAddress.readFrom(reader),
        WalletKey.readFrom(reader),
        reader.readText(),
        reader.readUint16(),
        Signature.readFrom(reader));
  }

  @Override
  public Domain getDomain() {
    return Domain.PAYEE_CERTIFICATE;
  }

  @Override
  public byte[] encodeBody() {
    return encodeBody(address, key, displayName, signingKeyId);
  }

  public static byte[] encodeBody(
      PayeeAddress address, WalletKey key, String displayName, int signingKeyId) {
    return Protocol.startMessage(MAX_BODY_LENGTH)
        .writeBytes(address.encode())
        .writeBytes(key)
        .writeText(displayName)
        .writeUint16(signingKeyId)
        .toBytes();
  }
}
