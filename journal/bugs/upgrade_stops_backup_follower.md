# An upgrade stopped the backup follower

`upgrade_stops_backup_follower`. An independent model, testing the upgrade from 0.6.0, saw the old follower exit at every start once a shard's last node was upgraded.

**Cause.** The follower decodes an entry for its time, and 0.6.0 refuses entry format 5. The documented order upgraded it last.

**Fix.** The released follower cannot change, so the order does: the follower is upgraded first.

**Test.** `tools/history-check/run_upgrade.py` uses that order. With it the reproduction passes: the new follower continues its directory and takes a base from 0.6.0 nodes, and both backups verify.

**Cost.** An upgrade step. In the former order, nothing is saved until the follower is upgraded.
