# The stricter checks gained three excuses

`checks_excuse_more_after_hangup`. Found by an independent model, reading the changed checks.

**Symptom.** A gateway's fault more than 3 s after a hang-up extended its deadline from 30 s to 90 s, the benchmark excused a wipe within 30
s, and its excuse for backlogs applied to runs without faults.

**Fix.** See the [corrections](../strict-checks.md#corrections). `HistoryCheckerTest` and `test_checks.py` cover them; the reproduction was not
rerun.
