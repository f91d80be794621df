# Open: damage on every replica is not repaired

`damage_on_all_replicas`. An independent model, reading the manual and the journal, listed it.

**Reproduction.** With one different archive record damaged on each of three replicas, `status` was still unhealthy after 60 s. A new payment settled in 0.1 s, and the affected statement got status 503, not a wrong answer.

**Cause.** A repair replaces the whole snapshot with one member's, and no member sends a damaged file.

**Not attempted.** Combining members' files does not work, because each cuts its segments and tables at other positions. Archive records could be fetched by position with a new message; damaged tables would need a merge by key range. The fault exceeds a minority of the replicas, and the remedy remains a restore.
