# `unload` counted a merged remainder twice

`unload_counts_merged_remainder`. Found by an independent model, testing the fixes of the wallets.

**Symptom.** After a top-up whose answer was lost, it reported 129.00 for 69.00.

**Cause.** It resumed the load, and then counted the unload of the merge.

**Fix.** It lists the pending unloads before it resumes anything.

**Test.** `UnloadingTest.unloadAllowances_resumesAMerge_countsTheRemainderOnce` failed before the fix.

**Cost.** None.
