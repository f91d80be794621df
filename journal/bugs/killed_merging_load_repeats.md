# An interrupted top-up took effect twice

`killed_merging_load_repeats`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A `load 50` that was terminated while it uploaded the replaced remainder loaded another 50.00 when it was repeated.

**Cause.** The answer counted as reported before that upload, which can block for 35 s.

**Fix.** It is marked as reported in the last step of `loadAllowance`. A kill between that step and the output remains possible; see [the
open issue](load_repeats_after_an_hour.md).

**Test.** `UnloadingTest.loadAllowance_killedWhileUploadingTheMerge_isNotRepeated` failed before the fix.

**Cost.** None.
