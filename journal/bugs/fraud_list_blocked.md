# One customer disabled the fraud tools

`fraud_list_blocked`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A page of proofs had 155 MB, and the gateway dropped it.

**Cause.** Each of 80 proofs repeated 4,088 payments, and `compensate ID` read them all.

**Fix.** A page is bounded by payments. `other_payments=false` omits them for look-ups. `fraud list` keeps and verifies each payment once.

**Attempts and alternatives.** Sending an allowance's payments once would change the proof format that third parties verify.

**Test.** `FraudProofsTest`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** One allowance can still make a page of 32,768 payments, and a list of the whole bank grows with the fraud; `fraud list
PAYER` reads only from that payer on.
