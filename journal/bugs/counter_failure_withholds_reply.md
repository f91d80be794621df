# A payment was made, but its reply withheld

`counter_failure_withholds_reply`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With a read-only signing counter every `pay` failed, and the payments settled at the next synchronization.

**Cause.** The counter is written after the commit, and its exception replaced the result.

**Fix.** Both wallets return the reply, and treat the allowances as if they had no counter. Writing the counter before the commit would make
each crash look like a restore.

**Test.** `payRequest_counterCannotBeWritten_returnsTheReply`, in `UnloadingTest` and in `online.test.js`, failed before the fix.

**Cost.** Those allowances cannot be unloaded.
