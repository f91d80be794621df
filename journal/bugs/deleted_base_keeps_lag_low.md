# The lag stayed low without a base

`deleted_base_keeps_lag_low` was found by an independent model, testing backups and restores. After the only base was deleted as damaged, the follower
reported 0.2 s.

**Cause.** It kept the latest base in memory.

**Fix.** Each step checks that the manifest exists. Otherwise the lag is infinite, and a new base is downloaded.

**Other options and wrong guesses.** The test first passed with the fix disabled. By the code, a new follower compared its first base with a saved
time of 0, and could download a second one at once. With that corrected, the test failed as it should.

**Test.** `BackupFaultTest.follow_onlyBaseIsDeleted_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one
run with the fix.

**Cost.** The lag is infinite during that download even if an older base is usable.
