package org.offpay.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteWriter;

/** Domain separators: a signature, MAC or seal is valid for one message type at one bank. */
public enum Domain {
  KEY_CERTIFICATE("key-certificate"),
  KEY_REVOCATION("key-revocation"),
  PAYEE_ADDRESS("payee-address"),
  PAYEE_CERTIFICATE("payee-certificate"),
  ALLOWANCE("allowance"),
  PAYMENT("payment"),
  PACKET("packet"),
  TICKET_ID_KEY("ticket-id-key"),
  TICKET_DERIVATION_KEY("ticket-derivation-key"),
  TICKET_CERTIFICATE("ticket-certificate"),
  VERDICT("verdict"),
  DENY_LIST("deny-list"),
  DENIED_ALLOWANCE("denied-allowance"),
  WALLET_REQUEST("wallet-request"),
  SYNC("sync"),
  TOKEN_REQUEST_KEY("token-request-key"),
  TOKEN_RESPONSE_KEY("token-response-key"),
  PAYMENT_REQUEST("payment-request"),
  PAYMENT_REPLY("payment-reply"),
  ACKNOWLEDGEMENT("acknowledgement"),
  SELLER_ID("seller-id"),
  RADIO_SERVICE("radio-service"),
  SALE_OFFER("sale-offer"),
  COMPARISON_CODE("comparison-code");

  @SuppressWarnings("ImmutableEnumChecker") // Never exposed or modified.
  private final byte[] prefix;

  Domain(String label) {
    prefix = ("offpay/v1/" + label + "\0").getBytes(US_ASCII);
  }

  /** Returns the separator, the bank id and {@code body}: the bytes that are authenticated. */
  public byte[] bindMessage(BankId bankId, byte[] body) {
    return new ByteWriter(prefix.length + BankId.LENGTH + body.length)
        .writeBytes(prefix)
        .writeBytes(bankId)
        .writeBytes(body)
        .toBytes();
  }

  /** Returns HKDF-SHA256 without a salt, whose {@code info} is the separator and the bank id. */
  public byte[] deriveKey(BankId bankId, SecretBytes secret) {
    HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
    hkdf.init(new HKDFParameters(secret.exposeBytes(), null, bindMessage(bankId, new byte[0])));
    byte[] key = new byte[SecretBytes.LENGTH];
    hkdf.generateBytes(key, 0, key.length);
    return key;
  }

  /** Returns HPKE whose {@code info} is the separator and the bank id. */
  public Hpke createHpke(BankId bankId) {
    return new Hpke(bindMessage(bankId, new byte[0]));
  }
}
