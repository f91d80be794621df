# A paid claim was "not uploaded yet"

`payment_lookup_denies_paid_claim`. Found by an independent model, testing the operator's tools.

**Symptom.** After a restore, `bank payment PAYER SERIAL` said that a payment whose claim had been paid was not uploaded yet, expired or
past retention.

**Cause.** The lookup read only decisions, and a claim has none.

**Fix.** A restored bank also reads that serial's claims, and its 404 names the claim. The command and the console repeat the gateway's
reason instead of their own.

**Test.** `RestoreModelTest` looks up every claim, and failed without the fix. The reproduction passed in one run.
