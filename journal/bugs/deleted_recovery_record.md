# A deleted recovery record was never rewritten

`deleted_recovery_record`. An independent model, testing the host environment, deleted a running node's record in `/dev/shm`, as systemd-logind does at a logout. A later process restart, with one member down, stopped the shard.

**Cause.** The replica kept writing to the unlinked file.

**Fix.** It checks the path every 100 ms, and recreates the directory and its files.

**Test.** `RestartTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** Ten lookups in tmpfs a second for each replica.
