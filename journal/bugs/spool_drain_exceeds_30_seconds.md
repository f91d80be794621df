# A full spool needed more than 30 s

`spool_drain_exceeds_30_seconds`. An independent model, testing the gateway, paused the nodes of 12 shards. Pending payments were decided up to 55 s after their return.

**Cause.** The limit was sized for the replay time, but applied to each partition.

**Fix.** It applies to all partitions together, at the cost of a packet without a ticket. They share a further eighth equally.

**Tests.** `SpoolTest.appendPackets_manyPartitions_shareOneCapacityButKeepReservedShares`. Before second copies existed, the script got 101,733 `pending` answers, and the latest sampled decision came after 4.3 s. With them, and one node left running, it came after 4.2 s.

**Cost.** In a long outage of several shards, `retry` starts sooner.
