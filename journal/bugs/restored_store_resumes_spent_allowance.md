# A restored store resumed a load whose allowance it had spent

`restored_store_resumes_spent_allowance`. Found by an independent model, testing the fixes of the wallets.

**Symptom.** A backup held an unanswered load. After its restore, a synchronization stored that allowance as unused, and the next payment
reused a serial.

**Cause.** A counter that was ahead stopped only the allowances in the store.

**Fix.** It also discards the unanswered load. The allowance is then listed like that of another phone. By its code the web wallet has the
same gap, if its database is restored without `localStorage`; that was neither run nor changed.

**Test.** `UnloadingTest.synchronize_counterAheadOfUnansweredLoad_leavesItUnspendable` failed before the fix.

**Cost.** That money returns at its upload deadline.
