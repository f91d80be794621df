# A resumed load takes more than was asked for

`resumed_load_takes_spent_remainder`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** `load 5` failed with 400.00 on the phone. After that was spent, a synchronization moved 405.00 to escrow.

**Cause.** The ceiling includes the remainders at the time of the first attempt.

**Why it stays open.** Not attempted yet. The wallet could unload the difference from the new allowance.

**Test.** The expected failure `resumed_load_takes_spent_remainder` in `tools/known-issues`.
