# A consumer missed events after a second, longer restore

`longer_restore_skips_feed_events`. Found by an independent model, testing the operator's tools.

**Symptom.** After a restore of an older and then of a newer backup of one cluster, a consumer held 1.00 of 51.00 in deposits, with no lag.

**Cause.** The first restore made it discard events that the second brought back, behind its saved cursor.

**Fix.** `offline/restores.json` records where each restore let consumers resume. A restore whose backup lacks that restore moves the
cursors back to there. Moving them to the feed's start would need no record, but would also reread everything after a restore that was
merely repeated.

**Test.** `BackupFaultTest.restore_earlierRestoreWasAhead*` failed without the fix. The reproduction passed in one run.

**Cost.** After such a restore, all consumers resume at the slowest one's cursor. Events that the newer backup no longer retains cannot be
delivered.

**`longer_restore_skips_cursor_reader`.** An independent model, testing this fix, showed the same loss for a reader with its own cursor. Such a restore now
starts its new positions where the earlier one did, so every later cursor is lost from there, on statements too. The events in between get new positions.
Telling cursors of the earlier restore from others would keep those, but needs a new field between nodes and gateways. The same test failed without this,
and the reproduction passed in one run.

**`lost_consumer_skips_events_after_longer_restore`.** The same tester showed that a consumer which the first restore lost discards everything. The record
now names the surviving consumers, and any other one makes all return to the feed's start. `RestoreHistoryTest` failed without that, and the
reproduction passed in one run.
