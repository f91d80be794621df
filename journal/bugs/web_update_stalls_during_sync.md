# A request during the switch to a new release postponed it

`web_update_stalls_during_sync`

**Found by.** A run of all system tests on a busy machine.

**Symptom.** `WebWalletConnectionTest.update_fromRelease040AndToTheNext_keepsTheWallet` still showed the old release after 2
minutes, once.

**Cause.** Thirty updates in a row passed, with no failed download, which had been the first guess. With a few requests injected
just after the "activate" message, the first update stalled: the new worker had all 87 files and stayed `installed`. The likely
mechanism is that a request restarts the old worker while Chromium stops it. The update check and a synchronization fall due
together after any long pause. The failed run left no worker state, so that it had this cause is an inference.

**Fix.** The app does not ask for the switch while a synchronization runs. One that starts just afterwards can still postpone it.

**Test.** The same test. It made one more clock jump, and so one more synchronization, after the download had begun; it no longer
does. No deterministic test covers the race.

**Cost.** A switch waits for the running synchronization.
