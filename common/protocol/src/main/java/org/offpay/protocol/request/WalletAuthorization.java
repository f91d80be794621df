package org.offpay.protocol.request;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Sha256;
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

  private static final String NAME = "Authorization header";
  private static final String PREFIX = SCHEME + " ";

  public WalletAuthorization {
    Protocol.requireRange("request_sequence", requestSequence, 0, Long.MAX_VALUE);
  }

  public static WalletAuthorization sign(
      BankId bankId,
      WalletId wallet,
      SigningKey key,
      HttpCall call,
      long expiresAtMillis,
      long requestSequence) {
    WalletKey publicKey = WalletKey.of(key);
    byte[] body =
        appendCall(writeClaims(wallet, publicKey, expiresAtMillis, requestSequence), call);
    return new WalletAuthorization(
        wallet,
        publicKey,
        expiresAtMillis,
        requestSequence,
        Signature.create(key, Domain.WALLET_REQUEST, bankId, body));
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
    byte[] body = appendCall(writeClaims(wallet, key, expiresAtMillis, requestSequence), call);
    return key.verifySignature(crypto, Domain.WALLET_REQUEST, bankId, body, signature);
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

  private static byte[] appendCall(ByteWriter claims, HttpCall call) {
    return claims
        .writeText(call.method())
        .writeText(call.target())
        .writeBytes(Sha256.computeDigest(call.body()))
        .toBytes();
  }
}
