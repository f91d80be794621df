# An available statement omitted a new shard

`available_statement_omits_new_shard`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A gateway with a stale topology omitted an added shard's payments without saying so.

**Cause.** It took the shard count from its cache.

**Fix.** Statements and `rejected-payments` take it from the wallet's shard.

**Test.** `FinalAnswersTest.readStatement_gatewayBelieves*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** `rejected-payments` makes one more call, and a strong statement one less.
