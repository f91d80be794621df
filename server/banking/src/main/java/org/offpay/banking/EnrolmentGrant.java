package org.offpay.banking;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * The content of an enrolment code: permission to replace version {@code keyVersion} of a wallet's
 * key. The replacement increments the version, so a code works once and nothing is stored for it.
 *
 * @param deviceName if present, the code sets the first key of this device instead
 */
record EnrolmentGrant(
    WalletId wallet, int keyVersion, long expiresAtMillis, @Nullable String deviceName) {
  private static final String NAME = "enrolment code";
  private static final int PRIMARY_VERSION = 1;
  private static final int DEVICE_VERSION = 2;
  private static final int MAC_LENGTH = 16;

  /** Returns the grant in {@code code} if one of {@code keys} authenticates it. */
  static EnrolmentGrant parseCode(String code, List<SecretBytes> keys) {
    try {
      byte[] encoded = ByteText.decodeBase64Url(NAME, code.strip());
      EnrolmentGrant grant = ByteReader.parseMessage(NAME, encoded, EnrolmentGrant::readFrom);
      if (keys.stream().noneMatch(key -> MessageDigest.isEqual(grant.encode(key), encoded))) {
        throw new MalformedMessageException("this bank did not issue the " + NAME);
      }
      return grant;
    } catch (MalformedMessageException e) {
      throw new ApiException(ErrorCode.INVALID_ENROLMENT_CODE, String.valueOf(e.getMessage()));
    }
  }

  String formatCode(SecretBytes key) {
    return ByteText.encodeBase64Url(encode(key));
  }

  private byte[] encode(SecretBytes key) {
    ByteWriter writer =
        new ByteWriter()
            .writeUint8(deviceName == null ? PRIMARY_VERSION : DEVICE_VERSION)
            .writeInt64(wallet.value())
            .writeInt32(keyVersion)
            .writeInt64(expiresAtMillis);
    if (deviceName != null) {
      writer.writeText(deviceName);
    }
    byte[] mac = Sha256.computeMac(key.exposeBytes(), writer.toBytes());
    return writer.writeBytes(Arrays.copyOf(mac, MAC_LENGTH)).toBytes();
  }

  private static EnrolmentGrant readFrom(ByteReader reader) {
    int version = reader.readUint8();
    Protocol.requireRange(
        "the version of the " + NAME,
        version,
        PRIMARY_VERSION,
        DEVICE_VERSION,
        MalformedMessageException::new);
    EnrolmentGrant grant =
        new EnrolmentGrant(
            new WalletId(reader.readInt64()),
            reader.readInt32(),
            reader.readInt64(),
            version == DEVICE_VERSION ? reader.readText() : null);
    reader.readBytes(MAC_LENGTH);
    return grant;
  }
}
