# A feed consumer missed a restore

`feed_consumer_misses_restore` was found by an independent model, testing backups and restores. `feed read --consumer` got no `cursor_lost`, so its
loader booked repeated payments twice.

**Cause.** The stored cursor is ledger state, so the restore moved it back before the gap.

**Fix.** Shard 0 suspends every consumer at a restore, and each one that registers during the recovery period, since its registration may have been
lost. Such a consumer is listed with `lost_from` and `resume_cursor`. Its `cursor` lies in the gap, so programs that know only that field get
`cursor_lost` too. Committing an explicit cursor resumes it.

**Other options and wrong guesses.** A plain `cursor_lost` says to continue at the gap, which would make a lagging consumer skip surviving events.
Hence the two cursors.

**Test.** `RestoreTest.restore_savedOrLostConsumer_*` and `RestoredBankTest.readFeed_*` failed with the fix disabled. The reproduction was reported to
fail on 0.6.0, and passed in one run with the fix.

**Cost.** One `feed commit` for each consumer after a restore, even if it lost nothing. A table and a command in entry format 5.
