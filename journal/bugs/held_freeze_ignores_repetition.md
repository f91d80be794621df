# A freeze that a restore held ignored its repetition

`held_freeze_ignores_repetition` was suspected by an independent model, reading the fixes of restores, and confirmed in a unit test. A status change that
was open in the backup got `write_open` when its sender repeated it without `applied_at_millis`, so the wallet stayed active until an operator approved it.

**Cause.** A restore holds every open write, and a shard took each held status change for one that conflicts with a stricter status.

**Fix.** Only that conflict keeps a repetition held. The approval of a held change also keeps its stated time now. It had made the change a new one, which could undo a later freeze.

**Test.** `StatusChangesTest.setStatus_freezeThatASecondRestoreHolds_*` failed with the fix disabled. The approval's time has no test.

**Cost.** A rule in entry format 5.
