package org.offpay.protocol.request;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * The {@code Authorization} header of a wallet's request. The gateway verifies the signature with
 * the key in the header; the shard compares that key with the wallet's and checks the expiry.
 *
 * @param requestSequence increases with each write, and is 0 for a read
 */
public record WalletAuthorization(
    WalletId wallet,
    WalletKey key,
    long expiresAtMillis,
    long requestSequence,
    Signature signature) {
  public static final String SCHEME = "Offpay";

  /** The optional header with the code of the signature's {@link ParityHint}. */
  public static final String HINT_HEADER = "Offpay-Signature-Hint";

  private static final String NAME = "Authorization header";
  private static final String PREFIX = SCHEME + " ";

  public WalletAuthorization {
    Protocol.requireRange("request_sequence", requestSequence, 0, Long.MAX_VALUE);
  }

  /** Signs {@code call}, and returns the {@code Authorization} and hint headers by name. */
  public static Map<String, String> createHeaders(
      BankId bankId,
      WalletId wallet,
      SigningKey key,
      HttpCall call,
      long expiresAtMillis,
      long requestSequence) {
    WalletKey publicKey = WalletKey.of(key);
    SignatureWithHint signed =
        key.signWithHint(
            bindCall(
                bankId, writeClaims(wallet, publicKey, expiresAtMillis, requestSequence), call));
    WalletAuthorization authorization =
        new WalletAuthorization(
            wallet, publicKey, expiresAtMillis, requestSequence, new Signature(signed.signature()));
    return Map.of(
        "Authorization",
        authorization.formatHeader(),
        HINT_HEADER,
        Integer.toString(signed.hint().getCode()));
  }

  /** Returns the hint in a {@link #HINT_HEADER}. An absent or unassigned value is unknown. */
  public static ParityHint parseHint(@Nullable String value) {
    return value != null && value.length() == 1
        ? ParityHint.fromCode(value.charAt(0) - '0')
        : ParityHint.UNKNOWN;
  }

  public static WalletAuthorization parseHeader(String value) {
    if (!value.regionMatches(true, 0, PREFIX, 0, PREFIX.length())) {
      throw new MalformedMessageException(NAME + " must use the scheme " + SCHEME);
    }
    return ByteReader.parseMessage(
        NAME,
        ByteText.decodeBase64Url(NAME, value.substring(PREFIX.length()).trim()),
        WalletAuthorization::readFrom);
  }

  public String formatHeader() {
    return PREFIX
        + ByteText.encodeBase64Url(
            writeClaims(wallet, key, expiresAtMillis, requestSequence)
                .writeBytes(signature)
                .toBytes());
  }

  /** Returns whether {@link #key} signed these claims for {@code call}. */
  public boolean verifySignature(CryptoProvider crypto, BankId bankId, HttpCall call) {
    return crypto.verifyP256(key.toBytes(), encodeSignedMessage(bankId, call), signature.toBytes());
  }

  /** Returns the message that {@link #signature} must sign for {@code call}. */
  public byte[] encodeSignedMessage(BankId bankId, HttpCall call) {
    return bindCall(bankId, writeClaims(wallet, key, expiresAtMillis, requestSequence), call);
  }

  private static WalletAuthorization readFrom(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return new WalletAuthorization(
        new WalletId(reader.readInt64()),
        WalletKey.readFrom(reader),
        reader.readInt64(),
        reader.readInt64(),
        Signature.readFrom(reader));
  }

  private static ByteWriter writeClaims(
      WalletId wallet, WalletKey key, long expiresAtMillis, long requestSequence) {
    return new ByteWriter()
        .writeUint8(Protocol.VERSION)
        .writeInt64(wallet.value())
        .writeBytes(key)
        .writeInt64(expiresAtMillis)
        .writeInt64(requestSequence);
  }

  private static byte[] bindCall(BankId bankId, ByteWriter claims, HttpCall call) {
    return Domain.WALLET_REQUEST.bindMessage(
        bankId,
        claims
            .writeText(call.method())
            .writeText(call.target())
            .writeBytes(Sha256.computeDigest(call.body()))
            .toBytes());
  }
}
