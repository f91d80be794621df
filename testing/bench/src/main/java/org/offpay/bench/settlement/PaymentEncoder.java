package org.offpay.bench.settlement;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.offpay.bench.history.AllowanceLog.Issue;
import org.offpay.bench.history.History;
import org.offpay.bench.history.RecordArray;
import org.offpay.bench.plan.PaymentSampler.PayerSerial;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/**
 * Encodes payments as a gateway passes them to a shard. The signature is random bytes: no node
 * verifies it, but it must be as incompressible as a real one. Thread-safe.
 */
final class PaymentEncoder {
  private final GeneratorWallets wallets;

  /** For each payer, a payment with its first serial and the fields that never vary. */
  private final RecordArray templates;

  PaymentEncoder(GeneratorWallets wallets, History history, int signingKeyId) {
    this.wallets = wallets;
    int payerCount = history.plan().workload().payerCount();
    templates = new RecordArray(payerCount, Decision.PAYMENT_LENGTH);
    long createdAtMillis = wallets.getBankTimeMillis();
    for (int payer = 0; payer < payerCount; payer++) {
      Issue issue = history.allowances().getIssue(payer);
      ByteBuffer template =
          ByteBuffer.allocate(Decision.PAYMENT_LENGTH)
              .put(PaymentLayout.VERSION_OFFSET, (byte) Protocol.VERSION)
              .putLong(PaymentLayout.PAYER_OFFSET, wallets.getIds()[payer])
              .put(PaymentLayout.ALLOWANCE_ID_OFFSET, issue.id().toBytes())
              .putLong(PaymentLayout.SERIAL_OFFSET, issue.firstSerial())
              .put(PaymentLayout.PAYER_KEY_OFFSET, wallets.getPublicKey(payer).toBytes())
              .putLong(PaymentLayout.CREATED_AT_OFFSET, createdAtMillis)
              .putShort(PaymentLayout.SIGNED_LENGTH, (short) signingKeyId);
      templates.write(payer, template.array());
    }
  }

  int getShard(int payer) {
    return WalletId.getShard(wallets.getIds()[payer]);
  }

  byte[] encodePayment(PayerSerial serial, int payee, int amount, SplittableRandom random) {
    byte[] encoded = templates.read(serial.payer(), Decision.PAYMENT_LENGTH);
    ByteBuffer payment = ByteBuffer.wrap(encoded);
    long firstSerial = payment.getLong(PaymentLayout.SERIAL_OFFSET);
    payment
        .putLong(PaymentLayout.SERIAL_OFFSET, firstSerial + serial.serialOffset())
        .put(PaymentLayout.PAYEE_OFFSET, wallets.getPayeeAddress(payee).encode())
        .putLong(PaymentLayout.AMOUNT_OFFSET, amount)
        .position(PaymentLayout.REQUEST_ID_OFFSET);
    while (payment.position() < PaymentLayout.SIGNED_LENGTH) {
      payment.putLong(random.nextLong());
    }
    return encoded;
  }
}
