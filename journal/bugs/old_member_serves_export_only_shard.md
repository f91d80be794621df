# A member of release 0.6.0 served an export-only shard

`old_member_serves_export_only_shard`. A model, checking an untried lead, made a shard export-only in the middle of an upgrade, and then started the lost member with release 0.6.0. That member became the leader, and gave a second receipt for one serial.

**Cause.** Only this release knows the export-only term. The override checks the release of the running members, but not of one that returns later. The log stayed in format 4, because the lost member had never reported format 5.

**Fix.** An export-only shard writes the latest entry format at once. A member of 0.6.0 fails on the first such entry, before it can serve as a leader.

**Test.** `RecoveryTest.getCommonEntryFormat_exportOnly_*`, which fails without the fix. The reproduction failed before and passes now.

**Cost.** The returning member must be upgraded or left stopped. It is excluded from the leader's first tick on, about a second after the election.
