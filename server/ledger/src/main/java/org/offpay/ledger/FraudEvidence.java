package org.offpay.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;

/** Keeps a bounded number of proofs for each misused allowance, and blocks its wallet. */
final class FraudEvidence {
  static final int MAX_PROOFS_PER_ALLOWANCE = 8;

  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Allowances allowances;

  FraudEvidence(RowStore rows, ShardClock clock, Wallets wallets, Allowances allowances) {
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.allowances = allowances;
  }

  void add(
      AllowanceRow allowance,
      Outcome outcome,
      byte[] rejectedPayment,
      byte @Nullable [] recordedPayment) {
    add(allowances.getTerms(allowance), outcome, rejectedPayment, recordedPayment);
  }

  /** A copy of a known proof changes nothing, so it cannot block a reactivated wallet again. */
  void add(
      AllowanceTerms terms,
      Outcome outcome,
      byte[] rejectedPayment,
      byte @Nullable [] recordedPayment) {
    byte[] key = Table.EVIDENCE.createKey(terms.wallet().value(), terms.getLastSerial());
    Evidence[] stored = Rows.read(rows, key, Evidence[].class);
    List<Evidence> proofs = new ArrayList<>(stored == null ? List.of() : Arrays.asList(stored));
    int length = PaymentLayout.BODY_LENGTH;
    if (proofs.size() == MAX_PROOFS_PER_ALLOWANCE
        || proofs.stream()
            .anyMatch(
                proof ->
                    Arrays.equals(
                        proof.rejectedPayment(), 0, length, rejectedPayment, 0, length))) {
      return;
    }
    proofs.add(
        new Evidence(outcome, clock.getTimeMillis(), terms, rejectedPayment, recordedPayment));
    rows.put(key, Cbor.encode(proofs));
    wallets.blockForFraud(terms.wallet(), outcome, clock.getTimeMillis());
  }

  ListEvidence.Result list(ListEvidence query) {
    byte[] fromKey = Table.EVIDENCE.createKey(query.fromWallet().value(), query.fromSerial());
    List<Evidence[]> byAllowance =
        Rows.list(
            rows,
            fromKey,
            Table.EVIDENCE.createEndKey(),
            query.allowanceLimit(),
            (key, value) -> Cbor.decode(value, Evidence[].class));
    return new ListEvidence.Result(byAllowance.stream().flatMap(Arrays::stream).toList());
  }
}
