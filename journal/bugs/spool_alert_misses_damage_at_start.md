# The spool alert missed damage found at a start

`spool_alert_misses_damage_at_start`. An independent model, testing release 0.6.0, damaged a stopped gateway's spool. The counter read 1, and `OffpaySpoolErrors` did not fire.

**Cause.** `increase()` needs an earlier sample.

**Fix.** The rule also fires for a positive counter that did not exist 5 minutes earlier.

**Tests.** A case in `alerts-test.yml`, which fails with the old rule.
