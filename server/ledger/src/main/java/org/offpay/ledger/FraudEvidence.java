package org.offpay.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;

/** Keeps a bounded number of proofs for each misused allowance, and blocks its wallet. */
final class FraudEvidence {
  /** These share the allowance's row. From entry format 5 on, each further one has its own. */
  static final int MAX_PROOFS_PER_ALLOWANCE = 8;

  /** Beyond these, a payment leaves no proof, and its copy counts as new fraud. */
  private static final int MAX_FURTHER_PROOFS_PER_ALLOWANCE = Limits.MAX_SERIAL_COUNT;

  /**
   * A list ends with the allowance that reaches this. It exceeds every limit on allowances, because
   * a gateway takes a list with fewer proofs than that limit for the last.
   */
  private static final int MAX_LISTED_PROOFS =
      MAX_PROOFS_PER_ALLOWANCE * ListEvidence.MAX_ALLOWANCE_LIMIT;

  private final RowStore rows;
  private final ShardFormat format;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Allowances allowances;
  private final AccountEvents events;

  FraudEvidence(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      Allowances allowances,
      AccountEvents events) {
    this.events = events;
    this.rows = rows;
    this.format = format;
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
    if (proofs.stream()
        .anyMatch(
            proof ->
                Arrays.equals(proof.rejectedPayment(), 0, length, rejectedPayment, 0, length))) {
      return;
    }
    Evidence added =
        new Evidence(outcome, clock.getTimeMillis(), terms, rejectedPayment, recordedPayment);
    if (proofs.size() < MAX_PROOFS_PER_ALLOWANCE) {
      proofs.add(added);
      rows.put(key, Cbor.encode(proofs));
      events.recordProof(added);
    } else if (!format.isAtLeast(EntryFormat.V5) || !addFurtherProof(added)) {
      return;
    }
    new PaymentCounts(rows, format).countFraud(outcome, clock.getTimeMillis());
    wallets.blockForFraud(terms.wallet(), outcome, clock.getTimeMillis());
  }

  /** Stores a proof that the allowance's row has no room for, and returns whether it is new. */
  private boolean addFurtherProof(Evidence proof) {
    AllowanceTerms terms = proof.allowance();
    long[] fields = {terms.wallet().value(), terms.getLastSerial()};
    byte[] key =
        Table.FURTHER_FRAUD.createKey(
            PaymentId.compute(proof.rejectedPayment(), 0).toBytes(), fields);
    if (rows.get(key) != null) {
      return false;
    }
    CappedTotal count =
        CappedTotal.read(
            rows, Table.FURTHER_FRAUD.createKey(fields), MAX_FURTHER_PROOFS_PER_ALLOWANCE);
    if (count.getRemaining() > 0) {
      count.add(1);
      rows.put(key, Cbor.encode(proof));
      events.recordProof(proof);
    }
    return true;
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
    List<Evidence> proofs = new ArrayList<>();
    for (Evidence[] first : byAllowance) {
      if (proofs.size() >= MAX_LISTED_PROOFS) {
        break;
      }
      proofs.addAll(Arrays.asList(first));
      if (first.length == MAX_PROOFS_PER_ALLOWANCE) {
        proofs.addAll(listFurtherProofs(first[0].allowance()));
      }
    }
    return new ListEvidence.Result(proofs);
  }

  private List<Evidence> listFurtherProofs(AllowanceTerms terms) {
    long wallet = terms.wallet().value();
    List<Evidence> proofs = new ArrayList<>();
    // The key without a suffix holds their count.
    Rows.forEach(
        rows,
        Table.FURTHER_FRAUD.createKey(new byte[1], wallet, terms.getLastSerial()),
        Table.FURTHER_FRAUD.createKey(wallet, terms.getLastSerial() + 1),
        (key, value) -> proofs.add(Cbor.decode(value, Evidence.class)));
    proofs.sort(Comparator.comparingLong(Evidence::timeMillis));
    return proofs;
  }
}
