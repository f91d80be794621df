# An oversized spool file was never replayed

`junk_burst_closes_gateway_permanently`, `oversized_spool_file_never_replays`. An independent model, testing the gateway, uploaded junk packets of 65,535 bytes. Their file blocked its partition, held expiry on all shards, and made the gateway close every new connection, also after a restart.

**Cause.** A file was limited by its record count only, and its replay needed a lease that the budget could never grant.

**Fix.** A file ends at 512 KiB. A larger one from an earlier release is admitted like one of that size and then overdraws the share, so nothing else starts until it is done. Replaying in slices was rejected: it needs more state, and does not work for format 1.

**Tests.** `SpoolTest.replay_fileExceedsReplayShare_decidesItAndLaterFiles` and `appendPackets_burstOfLongPackets_isDurableInBoundedFiles`. Both scripts failed before and pass now; the second was adapted to a gateway that answers `retry` without a node.

**Cost.** An old file of 64 MiB takes twice that much heap while it is read.
