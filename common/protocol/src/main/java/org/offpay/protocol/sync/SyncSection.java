package org.offpay.protocol.sync;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/** The part of a {@link SyncRequest} that a wallet signs. */
public record SyncSection(Claims claims, Signature signature, ParityHint hint) {
  /** Which balance a section reads. The ordinal is its code. */
  public enum BalanceRead {
    NONE,
    AVAILABLE,
    STRONG
  }

  /** Who asks, and for what. */
  public record Claims(
      WalletId wallet,
      WalletKey key,
      long expiresAtMillis,
      boolean readsStatus,
      BalanceRead balanceRead) {

    /** Signs for a datagram under {@code token}, or for HTTPS with {@code holdings}. */
    public SyncSection sign(
        BankId bankId,
        SigningKey signingKey,
        @Nullable DatagramToken token,
        @Nullable SyncHoldings holdings) {
      SignatureWithHint signed = signingKey.signWithHint(bindMessage(bankId, token, holdings));
      return new SyncSection(this, new Signature(signed.signature()), signed.hint());
    }

    /**
     * Returns the message that the signature covers. It names the token, so whoever decrypts a
     * datagram cannot use its section under another token, or over HTTPS.
     */
    public byte[] bindMessage(
        BankId bankId, @Nullable DatagramToken token, @Nullable SyncHoldings holdings) {
      return Domain.SYNC.bindMessage(
          bankId,
          writeTo(
                  new ByteWriter()
                      .writeOptional(token, DatagramToken::encodeName)
                      .writeOptional(holdings, SyncHoldings::encode))
              .toBytes());
    }

    @SuppressWarnings("EnumOrdinal")
    private ByteWriter writeTo(ByteWriter writer) {
      return writer
          .writeInt64(wallet.value())
          .writeBytes(key)
          .writeInt64(expiresAtMillis)
          .writeBoolean(readsStatus)
          .writeUint8(balanceRead.ordinal());
    }
  }

  @SuppressWarnings("EnumOrdinal")
  static SyncSection readFrom(ByteReader reader) {
    return new SyncSection(
        new Claims(
            new WalletId(reader.readInt64()),
            WalletKey.readFrom(reader),
            reader.readInt64(),
            reader.readBoolean(),
            reader.readCode("balance_read", BalanceRead.values(), BalanceRead::ordinal)),
        Signature.readFrom(reader),
        reader.readCode("hint", ParityHint.values(), ParityHint::getCode));
  }

  byte[] encode() {
    return claims
        .writeTo(new ByteWriter())
        .writeBytes(signature)
        .writeUint8(hint.getCode())
        .toBytes();
  }
}
