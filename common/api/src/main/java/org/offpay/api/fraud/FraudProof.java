package org.offpay.api.fraud;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.keys.BankKeys;

/**
 * Signed messages that show that a payer broke the terms of an allowance. Checking them takes only
 * the bank's public keys.
 */
public record FraudProof(
    @JsonPropertyDescription("serial_conflict or overspend.") Outcome outcome,
    long timeMillis,
    SignedAllowance allowance,
    SignedPayment rejectedPayment,
    @JsonPropertyDescription(
            "The other payment with the same serial, or those that spent the ceiling. From an allowance's ninth overspend on, empty: use those of its first.")
        List<SignedPayment> otherPayments) {
  /** Returns why this is no proof, or nothing if it is one. */
  public Optional<String> findDefect(CryptoProvider crypto, BankKeys keys) {
    return findDefect(crypto, keys, new HashSet<>());
  }

  /** Skips the signatures of {@code verifiedPayments}, and adds those that it verifies. */
  public Optional<String> findDefect(
      CryptoProvider crypto, BankKeys keys, Set<SignedPayment> verifiedPayments) {
    if (!keys.verifySignature(crypto, allowance)) {
      return Optional.of("the allowance is not signed by the bank");
    }
    List<SignedPayment> payments = new ArrayList<>(otherPayments);
    payments.add(rejectedPayment);
    Set<PaymentId> paymentIds = new HashSet<>();
    for (SignedPayment signed : payments) {
      PaymentId paymentId = signed.payment().computeId();
      if (!paymentIds.add(paymentId)) {
        return Optional.of("payment " + paymentId + " is listed twice");
      }
      if (!isUnderAllowance(signed.payment(), allowance.allowance())) {
        return Optional.of("payment " + paymentId + " is not under the allowance");
      }
      if (!verifiedPayments.contains(signed) && !signed.verifySignature(crypto, keys.getBankId())) {
        return Optional.of("payment " + paymentId + " is not signed by the payer");
      }
      verifiedPayments.add(signed);
    }
    boolean isViolation = outcome == Outcome.SERIAL_CONFLICT ? reusesSerial() : exceedsAllowance();
    return isViolation ? Optional.empty() : Optional.of("the payments are within the allowance");
  }

  /** Returns whether {@code payment} has the wallet, id, key and a serial of {@code terms}. */
  public static boolean isUnderAllowance(Payment payment, Allowance terms) {
    return payment.payer().equals(terms.wallet())
        && payment.allowanceId().equals(terms.id())
        && payment.payerKey().equals(terms.payerKey())
        && terms.containsSerial(payment.serial());
  }

  private boolean reusesSerial() {
    long serial = rejectedPayment.payment().serial();
    return otherPayments.stream().anyMatch(other -> other.payment().serial() == serial);
  }

  private boolean exceedsAllowance() {
    long remaining = allowance.allowance().ceiling();
    for (SignedPayment other : otherPayments) {
      remaining = Math.max(0, remaining - other.payment().amount());
    }
    Payment rejected = rejectedPayment.payment();
    return rejected.amount() > remaining
        || (rejected.amount() > allowance.allowance().maxPaymentAmount() && !rejected.isUnload());
  }
}
