# A paused server stayed unresponsive

`paused_server_stays_unresponsive`. Found by two independent models, testing the expiry hold.

**Symptom.** In 1 of 5 runs, a gateway never answered again after a SIGSTOP of 15 s. In 3 runs of another script, a resumed node still had
its copy file 30 s after SIGCONT, and in one of those 14 timely `pending` payments expired. It happened once more after the fix of `bad_sector_expires_pending`. No logs were kept.

**Attempts.** About 75 further pauses of a gateway, and 31 of a node with a thread dump prepared, did not repeat it. A fault of the test
harness is not excluded.

**Why it stays open.** It has no reproduction, and so no test.
