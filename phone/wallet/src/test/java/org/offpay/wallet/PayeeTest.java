package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;
import static org.offpay.protocol.peer.AcceptanceStatus.ACCEPTED;
import static org.offpay.protocol.peer.AcceptanceStatus.DOUBLE_SPEND;
import static org.offpay.protocol.peer.AcceptanceStatus.EXPIRED;
import static org.offpay.protocol.peer.AcceptanceStatus.INVALID_SIGNATURE;
import static org.offpay.protocol.peer.AcceptanceStatus.OUTSIDE_ALLOWANCE;
import static org.offpay.protocol.peer.AcceptanceStatus.REQUEST_MISMATCH;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.HpkeProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;

class PayeeTest extends TwoPhoneFixture {
  /** The parts of a valid reply, for a test to change as a modified wallet could. */
  private final class ReplyParts {
    long requestedAmount = 100;
    long amountDifference;
    RequestId requestId;
    WalletId payerId = allowance.wallet();
    AllowanceId allowanceId = allowance.id();
    long serial = allowance.firstSerial();
    long createdAtMillis = allowance.expiresAtMillis();
    PayeeAddress address = payee.wallet.getCertificate().address();
    SigningKey claimedKey = payer.device.key();
    SigningKey paymentSigner = payer.device.key();
    SigningKey allowanceSigner = bank.signer.key();
    SigningKey sealingKeySigner = bank.root.key();
    long sealingKeyNotAfterMillis = allowance.uploadDeadlineMillis();

    PaymentReply createReply() {
      RequestTerms request = payee.wallet.requestPayment(requestedAmount).terms();
      SignedPayment payment =
          new Payment(
                  payerId,
                  allowanceId,
                  serial,
                  WalletKey.of(claimedKey),
                  address,
                  requestedAmount + amountDifference,
                  createdAtMillis,
                  Objects.requireNonNullElse(requestId, request.requestId()),
                  Nonce.generate(bank.random))
              .sign(bank.bankId, paymentSigner);
      byte[] sealingKey =
          bank.keys.findKey(KeyPurpose.SEALING, 1).orElseThrow().publicKey().toBytes();
      HpkeProof proof =
          new HpkeProof(
              payment,
              new BankSigner(bank.bankId, 1, allowanceSigner).signAllowance(allowance),
              SecretBytes.generate(bank.random),
              request.signingKey(),
              new RootSigner(sealingKeySigner)
                  .certifyKey(KeyPurpose.SEALING, 1, sealingKey, 0, sealingKeyNotAfterMillis));
      return PaymentReply.encryptProof(
          TestBank.CRYPTO, request, proof, SecretBytes.generate(bank.random));
    }
  }

  static Stream<Arguments> listModifiedReplies() {
    Random random = new Random(2);
    SigningKey otherWalletKey = TestPhone.deriveKey("Other");
    SigningKey otherBankKey = TestBank.CRYPTO.importEd25519Key(SecretBytes.generate(random));
    return Stream.of(
        createCase("unchanged", ACCEPTED, parts -> {}),
        createCase("last serial", ACCEPTED, parts -> parts.serial += 199),
        createCase("lower amount", REQUEST_MISMATCH, parts -> parts.amountDifference = -1),
        createCase(
            "other request id",
            REQUEST_MISMATCH,
            parts -> parts.requestId = RequestId.generate(random)),
        createCase(
            "wrong address MAC",
            REQUEST_MISMATCH,
            parts -> parts.address = new PayeeAddress(parts.address.wallet(), 1, 0, 0)),
        createCase(
            "forged payment", INVALID_SIGNATURE, parts -> parts.paymentSigner = otherWalletKey),
        createCase(
            "forged allowance", INVALID_SIGNATURE, parts -> parts.allowanceSigner = otherBankKey),
        createCase(
            "forged sealing key",
            INVALID_SIGNATURE,
            parts -> parts.sealingKeySigner = otherBankKey),
        createCase(
            "sealing key ends before deadline",
            INVALID_SIGNATURE,
            parts -> parts.sealingKeyNotAfterMillis--),
        createCase(
            "allowance of another key",
            OUTSIDE_ALLOWANCE,
            parts -> parts.claimedKey = parts.paymentSigner = otherWalletKey),
        createCase("other wallet", OUTSIDE_ALLOWANCE, parts -> parts.payerId = new WalletId(1)),
        createCase(
            "other allowance id",
            OUTSIDE_ALLOWANCE,
            parts -> parts.allowanceId = new AllowanceId(1, 1)),
        createCase("serial below range", OUTSIDE_ALLOWANCE, parts -> parts.serial--),
        createCase("serial above range", OUTSIDE_ALLOWANCE, parts -> parts.serial += 200),
        createCase(
            "over payment limit",
            OUTSIDE_ALLOWANCE,
            parts -> parts.requestedAmount = TestBank.MAX_PAYMENT_AMOUNT + 1),
        createCase("created after expiry", EXPIRED, parts -> parts.createdAtMillis++));
  }

  @ParameterizedTest
  @MethodSource("listModifiedReplies")
  void acceptPayment_modifiedReply_storesOnlyValidPayment(
      AcceptanceStatus expected, Consumer<ReplyParts> modification) {
    ReplyParts parts = new ReplyParts();
    modification.accept(parts);

    assertThat(payee.wallet.acceptPayment(parts.createReply()).getStatus()).isEqualTo(expected);
    assertThat(payee.wallet.listPendingPayments())
        .hasSize(expected == ACCEPTED ? 1 : 0)
        .allMatch(record -> bank.decidePacket(record.packet()).isReceipt());
  }

  @Test
  void acceptPayment_secondPayerOrOtherPayee_isRefused() throws IOException {
    TestPhone other = new TestPhone(bank, "Other");
    other.loadAmount(100);
    PaymentRequest request = payee.wallet.requestPayment(100);
    PaymentReply reply = payer.wallet.payRequest(request);
    payee.wallet.acceptPayment(reply);

    assertThat(payee.wallet.acceptPayment(other.wallet.payRequest(request)).getStatus())
        .isEqualTo(AcceptanceStatus.REQUEST_ALREADY_PAID);
    TestPhone.assertRefused(
        WalletException.Code.UNKNOWN_REQUEST, () -> other.wallet.acceptPayment(reply));
  }

  @Test
  void acceptPayment_reusedSerial_isDoubleSpend() {
    payer.payAmount(payee, 100);
    payer.resetAllowances();

    assertThat(payer.payAmount(payee, 100).getStatus()).isEqualTo(DOUBLE_SPEND);
  }

  @Test
  void acceptPayment_sumOverCeiling_isDoubleSpend() {
    payer.payAmount(payee, 5_000);
    payer.payAmount(payee, 4_901);
    ReplyParts parts = new ReplyParts();
    parts.serial += 2;

    assertThat(payee.wallet.acceptPayment(parts.createReply()).getStatus()).isEqualTo(DOUBLE_SPEND);
  }

  @Test
  void acceptPayment_afterBankRejectedOneOfTheAllowance_isDoubleSpend() throws IOException {
    payer.payAmount(new TestPhone(bank, "Other"), 100);
    payer.online.uploadPayments();
    payer.resetAllowances();
    assertThat(payer.payAmount(payee, 200).getStatus()).isEqualTo(ACCEPTED);
    payee.online.uploadPayments();

    assertThat(payee.wallet.getSummary().received()).isEqualTo(new WalletSummary.Totals(0, 0, 200));
    assertThat(payer.payAmount(payee, 300).getStatus()).isEqualTo(DOUBLE_SPEND);
  }

  @Test
  void acceptPayment_overPayerLimit_isDeclinedUntilSettlement() throws IOException {
    payee.wallet.setPayerLimit(300);
    assertThat(payer.payAmount(payee, 300).getStatus()).isEqualTo(ACCEPTED);
    assertThat(payer.payAmount(payee, 1).getStatus())
        .isEqualTo(AcceptanceStatus.PAYER_LIMIT_EXCEEDED);

    payee.online.uploadPayments();
    assertThat(payer.payAmount(payee, 300).getStatus()).isEqualTo(ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 900000, ACCEPTED", "3600000, 900001, EXPIRED", "1000, 1001, EXPIRED"})
  void acceptPayment_afterExpiry_appliesToleranceWithinDeadline(
      long graceMillis, long delayMillis, AcceptanceStatus expected) throws IOException {
    Allowance expiring =
        payer.online.loadAllowance(new AllowanceRequest(100, null, 1_000L, graceMillis, null));
    PaymentReply reply = payer.wallet.payRequest(payee.wallet.requestPayment(100));
    bank.timeMillis = expiring.expiresAtMillis() + delayMillis;

    assertThat(payee.wallet.acceptPayment(reply).getStatus()).isEqualTo(expected);
  }

  @Test
  void acceptPayment_keysNewerThanLastSynchronization_acceptsAndVerifiesReceipt()
      throws IOException {
    bank.rotateKeys();
    TestPhone newPayer = new TestPhone(bank, "New payer");
    newPayer.loadAmount(100);

    assertThat(newPayer.payAmount(payee, 100).getStatus()).isEqualTo(ACCEPTED);
    assertThat(
            payee.wallet.applyVerdicts(
                List.of(bank.decidePacket(payee.getLatestPayment().packet()))))
        .extracting(PaymentRecord::state)
        .containsExactly(PaymentState.SETTLED);
  }

  @Test
  void requestPayment_invalidAmountOrReusedOrder_isRefused() {
    payee.wallet.requestPayment(100, "order");

    assertThatThrownBy(() -> payee.wallet.requestPayment(0))
        .hasMessage("amount must be at least 1, got 0");
    TestPhone.assertRefused(
            WalletException.Code.REQUEST_CONFLICT, () -> payee.wallet.requestPayment(101, "order"))
        .hasMessageContaining("1.00 EUR");
  }

  private static Arguments createCase(
      String name, AcceptanceStatus expected, Consumer<ReplyParts> modification) {
    return argumentSet(name, expected, modification);
  }
}
