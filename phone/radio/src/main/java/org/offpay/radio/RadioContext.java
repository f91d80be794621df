package org.offpay.radio;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.UUID;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.peer.SellerId;

/**
 * What the roles of one radio share.
 *
 * @param comparisonService what every seller of the bank advertises while she compares codes
 * @param changeCallback makes the radio read each role's advertisement and scan filter again
 */
record RadioContext(
    RadioPhone phone,
    BankId bankId,
    UUID comparisonService,
    UUID relayService,
    RadioPort port,
    RadioScheduler scheduler,
    CryptoProvider crypto,
    Random random,
    Runnable changeCallback) {

  static UUID getSellerService(SellerId seller) {
    return convertToUuid(seller.toBytes());
  }

  long getElapsedMillis() {
    return scheduler.getElapsedMillis();
  }

  byte[] generateNonce() {
    byte[] nonce = new byte[SaleMessage.NONCE_LENGTH];
    random.nextBytes(nonce);
    return nonce;
  }

  static UUID deriveService(BankId bankId, int purpose) {
    return convertToUuid(
        Sha256.computeDigest(
            Domain.RADIO_SERVICE.bindMessage(bankId, new byte[] {(byte) purpose})));
  }

  private static UUID convertToUuid(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new UUID(buffer.getLong(), buffer.getLong());
  }
}
