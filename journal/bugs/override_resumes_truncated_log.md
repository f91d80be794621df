# An override counted a damaged log as intact

`override_resumes_truncated_log`. An independent model, testing the new override rules, flipped a bit in a rebooted node's last log segment. With one member behind and one lost, the override resumed the shard without 10 receipts.

**Cause.** A start cut the last segment at its first invalid record, as for a torn write. After a reboot nothing showed the loss.

**Fix.** If a valid record follows the invalid one, or a damaged header precedes a record, the start logs an error and saves a marker before it cuts. Without a recovery record, a marked replica counts as having lost entries until it has recovered. Counting every cut would turn an ordinary power failure under load into a restore.

**Test.** `RecoveryTest`. The reproduction failed before and passes now.

**Cost.** A start reads the unused rest of one segment.

## Damage at the end of the log

`override_resumes_damaged_log_end`. Damage that no valid record follows, or a missing last segment, still looked like a torn write, and the override lost the last receipts.

**Fix.** After each fsync of the log, and before the acknowledgement, the replica writes the last entry's id to the file `tail`. A log that ends before it has lost entries. The file is synced every 100 ms by another thread, and at once before the log shrinks, so it is never ahead of an intact log.

Two designs were rejected by analysis. An id that shares the log's fsync can be durable without its entry, so an ordinary power failure of all nodes would look like a majority's loss. A second fsync before each acknowledgement would double the disk latency of every commit.

**Test.** `RecoveryTest.start_rebootedWithoutTheEndOfItsLog_*`, which fails without the fix. The reproduction failed before and passes now: the override refuses.

**Cost.** One buffered write for each append, and up to 10 small fsyncs a second for each replica. Not measured.

## Damage to the last 0.1 s

`damaged_last_append_looks_torn`. The model that wrote the fix above listed this remainder. After a power loss, `tail` could lag by 100 ms and one fsync, so damage confined to those entries went unnoticed.
With one member behind and one lost, the shard then resumed without their receipts.

**Fix.** The second fsync after all: `tail` is durable before the acknowledgement, and the periodic sync is gone. No cheaper order works. With a single fsync, a complete write that is damaged later
leaves the same bytes as a torn one. Both fsyncs are timed as one operation, so the timeouts that follow the disk's speed include them.

**Test.** `LogTailFileTest`, which fails without the fix; `RecoveryTest` covers what follows from the saved id. The tests with fsyncs of up to 2 s on every member pass unchanged.

**Cost.** Each append takes two fsyncs in sequence instead of one. In three alternating runs of the slow-node workload without datagram loss, the median upload took 74 to 77 ms before and 75 to 79 ms after,
and the longest 1.26 to 1.34 s and 1.26 to 1.44 s. Peak throughput was not measured.
