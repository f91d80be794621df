# An intact majority could be made export-only

`intact_majority_becomes_export_only`. An independent model, testing the new override rules, repeated an override on the lagging one of two intact survivors. The command denied an intact majority and accepted `--export-only`. The fix for [lossy overrides](override_destroys_later_credits.md) had introduced this.

**Cause.** A replica below its recovery floor offered that consent whenever it had no leader, without knowing whether a running member held the floor.

**Fix.** Only recovery rounds, which have current reports, ask for a consent. A replica below its floor must be restarted first, and the command says so. It also refuses to make a shard export-only while an awaited member is running.

**Test.** `RecoveryTest`. The reproduction failed before and passes now.

**Cost.** One restart, if the only holder of the floor is lost during a catch-up.
