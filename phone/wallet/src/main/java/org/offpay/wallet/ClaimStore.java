package org.offpay.wallet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.protocol.AllowanceCertificate;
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
    if (record.direction() != Direction.UNLOADED && !record.isDeclined()) {
      // A receipt can succeed where the allowance alone was refused.
      State state =
          findClaim(record)
              .map(ClaimRecord::state)
              .filter(known -> known != State.REFUSED)
              .orElse(State.UNFILED);
      putClaim(new ClaimRecord(record.computeId(), receipt, state));
    }
  }

  /** A payee has verified the allowance, so the bank calls it forged only if it has lost it. */
  void recordVerdict(PaymentRecord record, Verdict verdict) {
    if (verdict.isReceipt()) {
      findClaim(record).ifPresent(claim -> Schema.CLAIMS.delete(rows, claim.paymentId()));
    } else if (verdict.outcome() == Outcome.FORGED
        && findAllowance(record).isPresent()
        && !findClaim(record).isPresent()) {
      putClaim(new ClaimRecord(record.computeId(), null, State.UNFILED));
    }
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
        requests.add(createRequest(record, claim.receipt()));
      }
    }
    return requests;
  }

  private ClaimRequest createRequest(PaymentRecord record, @Nullable Verdict receipt) {
    AllowanceCertificate allowance = receipt == null ? findAllowance(record).orElse(null) : null;
    int keyId = (receipt != null ? receipt : requireNonNull(allowance)).signingKeyId();
    return new ClaimRequest(
        record.signedPayment(),
        receipt,
        allowance,
        Schema.BANK_KEYS.get(rows).findKey(KeyPurpose.SIGNING, keyId).orElse(null));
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
