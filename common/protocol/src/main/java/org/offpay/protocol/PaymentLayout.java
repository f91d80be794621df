package org.offpay.protocol;

/** Byte offsets in an encoded signed payment, for code that reads fields without decoding. */
public final class PaymentLayout {
  public static final int VERSION_OFFSET = 0;
  public static final int PAYER_OFFSET = VERSION_OFFSET + 1;
  public static final int ALLOWANCE_ID_OFFSET = PAYER_OFFSET + 8;
  public static final int SERIAL_OFFSET = ALLOWANCE_ID_OFFSET + 16;

  /** An uncompressed SEC 1 point of 65 bytes. */
  public static final int PAYER_KEY_OFFSET = SERIAL_OFFSET + 8;

  /** The payee address: wallet id (8 bytes), MAC key version (2) and MAC (16). */
  public static final int PAYEE_OFFSET = PAYER_KEY_OFFSET + 65;

  public static final int AMOUNT_OFFSET = PAYEE_OFFSET + 26;
  public static final int CREATED_AT_OFFSET = AMOUNT_OFFSET + 8;
  public static final int REQUEST_ID_OFFSET = CREATED_AT_OFFSET + 8;
  public static final int NONCE_OFFSET = REQUEST_ID_OFFSET + 16;
  public static final int BODY_LENGTH = NONCE_OFFSET + 16;

  /** The body, followed by the signature as r and s of 32 bytes each. */
  public static final int SIGNED_LENGTH = BODY_LENGTH + 64;

  private PaymentLayout() {}
}
