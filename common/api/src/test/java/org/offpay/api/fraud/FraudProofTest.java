package org.offpay.api.fraud;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RootSigner;

class FraudProofTest {
  private static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;

  private final Random random = new Random(1);
  private final RootSigner root =
      new RootSigner(CRYPTO.importEd25519Key(SecretBytes.generate(random)));
  private final SigningKey bankKey = CRYPTO.importEd25519Key(SecretBytes.generate(random));
  private final SigningKey payerKey = CRYPTO.importP256Key(SecretBytes.generate(random));
  private final BankKeys keys =
      BankKeys.fromRootKey(root.key().getPublicKey())
          .addKeys(
              CRYPTO,
              List.of(root.certifyKey(KeyPurpose.SIGNING, 1, bankKey.getPublicKey(), 0, 9)),
              List.of());
  private final Allowance terms =
      new Allowance(
          WalletId.of(0, 1),
          AllowanceId.generate(random),
          WalletKey.of(payerKey),
          100,
          60,
          0,
          10,
          5,
          9);
  private SignedAllowance allowance =
      new BankSigner(root.getBankId(), 1, bankKey).signAllowance(terms);

  @Test
  void findDefect_realViolation_findsNone() {
    assertThat(findDefect(Outcome.SERIAL_CONFLICT, signPayment(0, 1), signPayment(0, 1))).isEmpty();
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 41), signPayment(1, 60))).isEmpty();
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 61))).isEmpty();
  }

  @Test
  void findDefect_honestPayments_refusesProof() {
    assertThat(findDefect(Outcome.SERIAL_CONFLICT, signPayment(0, 1), signPayment(1, 1)))
        .contains("within the allowance");
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 40), signPayment(1, 60)))
        .contains("within the allowance");
  }

  @Test
  void findDefect_paymentListedTwice_refusesProof() {
    SignedPayment payment = signPayment(0, 60);
    assertThat(findDefect(Outcome.SERIAL_CONFLICT, payment, payment)).contains("listed twice");
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(1, 1), payment, payment))
        .contains("listed twice");
  }

  @Test
  void findDefect_fabricatedMessage_refusesProof() {
    SignedPayment honest = signPayment(0, 1);
    SignedPayment unsigned = new SignedPayment(signPayment(0, 2).payment(), honest.signature());
    assertThat(findDefect(Outcome.SERIAL_CONFLICT, honest, unsigned))
        .contains("not signed by the payer");
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(10, 61)))
        .contains("not under the allowance");

    allowance = new BankSigner(root.getBankId(), 1, root.key()).signAllowance(terms);
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 61)))
        .contains("not signed by the bank");
  }

  @Test
  void findDefect_unload_provesFraudOnlyAboveTheCeiling() {
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 100, terms.wallet())))
        .contains("within the allowance");
    assertThat(findDefect(Outcome.OVERSPEND, signPayment(0, 101, terms.wallet()))).isEmpty();
  }

  private String findDefect(Outcome outcome, SignedPayment rejected, SignedPayment... others) {
    return new FraudProof(outcome, 0, allowance, rejected, List.of(others))
        .findDefect(CRYPTO, keys)
        .orElse("");
  }

  private SignedPayment signPayment(long serial, long amount) {
    return signPayment(serial, amount, WalletId.of(0, 2));
  }

  private SignedPayment signPayment(long serial, long amount, WalletId payee) {
    return new Payment(
            terms.wallet(),
            terms.id(),
            serial,
            terms.payerKey(),
            new PayeeAddress(payee, 1, 0, 0),
            amount,
            1,
            RequestId.generate(random),
            Nonce.generate(random))
        .sign(root.getBankId(), payerKey);
  }
}
