package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.BankSigned;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.wallet.ClaimRecord.State;
import org.offpay.wallet.store.StoreTransaction;

/** The wallet's claims and their evidence, within one store transaction. */
record ClaimStore(StoreTransaction rows) {
  /** Keeps a receipt that the bank may have lost. */
  void addReceipt(PaymentRecord record, Verdict receipt) {
    if (!record.isDeclined()) {
      // A receipt gives precedence, and can succeed where the allowance alone was refused.
      State state =
          findClaim(record)
              .filter(
                  known ->
                      known.state() == State.PAID
                          || (known.state() == State.FILED && known.receipt() != null))
              .map(ClaimRecord::state)
              .orElse(State.UNFILED);
      putClaim(new ClaimRecord(record.computeId(), receipt, state));
    }
  }

  /** Uploading a rejected payment again could settle it in the place of one that has a receipt. */
  void addRejection(PaymentRecord record) {
    if (record.direction() != Direction.UNLOADED && !findClaim(record).isPresent()) {
      putClaim(new ClaimRecord(record.computeId(), null, State.UNFILED));
    }
  }

  /**
   * A payee has verified the allowance and its own address, so the bank doubts them only if it has
   * lost them.
   */
  void recordVerdict(PaymentRecord record, Verdict verdict) {
    // Under a lost or released allowance, the money of an unload is in the balance already.
    boolean isUnloadOver =
        record.direction() == Direction.UNLOADED && verdict.outcome() != Outcome.UNKNOWN_PAYEE;
    if (verdict.isReceipt() || isUnloadOver) {
      findClaim(record).ifPresent(claim -> Schema.CLAIMS.delete(rows, claim.paymentId()));
    } else if ((verdict.outcome() == Outcome.FORGED || verdict.outcome() == Outcome.UNKNOWN_PAYEE)
        && findAllowance(record).isPresent()
        && !findClaim(record).isPresent()) {
      putClaim(new ClaimRecord(record.computeId(), null, State.UNFILED));
    }
  }

  /** The bank owes nothing for a rejection, so its claim ends without a trace. */
  void storeAnswer(ClaimRequest request, State state) {
    PaymentId paymentId = request.signedPayment().payment().computeId();
    if (request.rejection() == null || state == State.UNFILED) {
      setState(paymentId, state);
    } else {
      Schema.CLAIMS.delete(rows, paymentId);
    }
  }

  static boolean isFraud(Verdict verdict) {
    return verdict.outcome() == Outcome.SERIAL_CONFLICT || verdict.outcome() == Outcome.OVERSPEND;
  }

  void setState(PaymentId paymentId, State state) {
    Schema.CLAIMS.find(rows, paymentId).ifPresent(claim -> putClaim(claim.withState(state)));
  }

  List<ClaimRecord> listClaims() {
    return Schema.CLAIMS.scanAll(rows).collect(toList());
  }

  /** Returns a request for each unfiled claim whose payment the bank has refused to settle. */
  List<ClaimRequest> listDueRequests() {
    List<ClaimRequest> requests = new ArrayList<>();
    for (ClaimRecord claim : listClaims()) {
      PaymentRecord record = Schema.PAYMENTS.get(rows, claim.paymentId());
      if (claim.state() == State.UNFILED && record.verdict() != null) {
        createRequest(record, claim.receipt()).ifPresent(requests::add);
      }
    }
    return requests;
  }

  private Optional<ClaimRequest> createRequest(PaymentRecord record, @Nullable Verdict receipt) {
    AllowanceCertificate allowance = receipt == null ? findAllowance(record).orElse(null) : null;
    Verdict rejection =
        Optional.ofNullable(record.verdict())
            .filter(verdict -> receipt == null && isFraud(verdict))
            .orElse(null);
    BankSigned evidence = receipt != null ? receipt : rejection != null ? rejection : allowance;
    return Optional.ofNullable(evidence)
        .map(
            signed ->
                new ClaimRequest(
                    record.signedPayment(),
                    receipt,
                    allowance,
                    Schema.BANK_KEYS
                        .get(rows)
                        .findKey(KeyPurpose.SIGNING, signed.signingKeyId())
                        .orElse(null),
                    rejection));
  }

  private Optional<AllowanceCertificate> findAllowance(PaymentRecord record) {
    return Schema.RECEIVED_ALLOWANCES.find(rows, record.getPayment().allowanceId());
  }

  private Optional<ClaimRecord> findClaim(PaymentRecord record) {
    return Schema.CLAIMS.find(rows, record.computeId());
  }

  private void putClaim(ClaimRecord claim) {
    Schema.CLAIMS.put(rows, claim.paymentId(), claim);
  }
}
