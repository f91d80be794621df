# `unload` reported more than it had unloaded

`unload_reports_earlier_unloads`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** After a revocation it reported 150.00, and the balance rose by 90.00.

**Cause.** The revocation made settled unloads pending again, and the call returned all pending ones.

**Fix.** It returns those that were pending before it asked the bank, and those that it signed.

**Test.** `UnloadingTest.unloadAllowances_revocationReopensEarlierUnloads_returnsOnlyItsOwn` failed before the fix.

**Cost.** None.
