# A restored store sent a load whose allowance it then discarded

`restored_store_locks_unsent_load`. Found by an independent model, testing the wallet command of 0.7.0 before its release.

**Symptom.** A store was restored with a load that had never reached the bank. `sync` said "completed", and locked 40.00 more until the upload deadline.

**Cause.** The wallet compared its signing counter with the store only when it stored the answer.

**Fix.** It compares them before it sends an unanswered write. The web wallet has a counter for each allowance, so it can spend the new one.

**Test.** `UnloadingTest.synchronize_counterAheadOfUnansweredLoad_leavesItUnspendable`, and the reproduction.

**Cost.** One more read of the counter in each synchronization.
