# A repeated feed commit ended `cursor_lost`

`repeated_commit_hides_restore` was found by an independent model, testing restores. After a restore, a consumer's two lost commits were repeated. The
first ended its suspension, and it then booked 110.00 for a balance of 60.00.

**Cause.** A commit of a cursor that is not lost counted as proof that the consumer holds no lost event, which is false for a repeated one.
`resume_cursor` was such a cursor, so the two requests could be equal.

**Fix.** Only a cursor that the restored cluster has issued resumes a consumer: one past an event of its own, or `resume_cursor`. That is now the last
position that the restore skipped. Other commits leave a suspended consumer where it is, or `lost_from` could move while it discards.

**Other options.** Suspending again at the commit of a lost cursor fails if the consumer had read lost events without committing them. Accepting only
`resume_cursor` would never resume a program that continues where `cursor_lost` told it.

**Limit.** Once a consumer has resumed, a commit states that it has processed the surviving events again. An old one has the same bytes, so the manual still
excludes commits from the repetition.

**Test.** `RestoredBankTest.readFeed_cursorAtEndOfBackup_*` failed with the fix disabled. The reproduction failed before and passes.

**Cost.** Up to two more reads of shard 0 for each commit in a restored cluster. `resume_cursor` cannot be read from.
