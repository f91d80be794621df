package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.BankId;
import org.offpay.transport.Service;

/**
 * What the operations of one call have in common.
 *
 * @param prefix precedes the operations' bodies; never modified
 * @param paymentBytes the length of one payment in a body, or 0 in a call without payments
 * @param answerBytes the length of the answer to one payment
 */
record CallFormat(Service service, ByteBuffer prefix, int paymentBytes, int answerBytes) {
  private static final ByteBuffer NO_PREFIX = ByteBuffer.allocate(0);

  static final CallFormat REQUEST = new CallFormat(Service.SHARD, NO_PREFIX, 0, 0);
  static final CallFormat BALANCES = new CallFormat(Service.BALANCES, NO_PREFIX, 0, 0);
  static final CallFormat DECISIONS =
      new CallFormat(Service.PAYMENTS, NO_PREFIX, Decision.PAYMENT_LENGTH, Long.BYTES);

  static CallFormat ofVerdicts(BankId bankId) {
    return new CallFormat(
        Service.VERDICTS,
        ByteBuffer.wrap(bankId.toBytes()),
        VerdictRequest.RECORD_LENGTH,
        SignedDecisions.RECORD_LENGTH);
  }
}
