# A rehearsal made an outdated `offline/` unusable

`rehearsal_makes_outdated_offline_unusable`. Found by an independent model, testing the operator's tools.

**Symptom.** A copy that was stored after a rehearsal refused to restore a backup with a later rotation.

**Cause.** The rehearsal recorded its new keys there, which looked like a divergent history.

**Fix.** A rehearsal no longer writes to the directory. No phone reaches it, so its key ids may be used again. For a copy that 0.6.0 has
changed, the error names the remedy.

**Test.** `OfflineRingTest.restoreBank_rehearsal*` failed without the fix. The reproduction passed in one run.
