# A killed restore left a copy of the ledger

`killed_restore_leaves_ledger_copy`. Found by an independent model, reading the code of the restore.

**Symptom.** After SIGKILL, `offpay-replay-*` stayed beside the target, or in the work directory of `verify`. It holds customers' data and
is as large as the ledger, so each repetition had less space.

**Cause.** Only the process that created it deleted it.

**Fix.** The directory is locked. The next restore or `verify` deletes its user's unlocked ones.

**Test.** `ReplayDirectoryTest` failed with the deletion disabled. `RestoreModelTest` now kills the restore, and later a server during `claims pay`.

Another independent model reproduced it with SIGTERM, as `interrupted_restore_leaves_ledger_copy`. That script passed in one run, once it waited for
the copy's new path.

**Cost.** Each restore and `verify` lists the parent of its work directory.
