# A snapshot test counted a request of a killed process

CI on a busy machine failed `SnapshotTest.installSnapshot_followerRestartsHalfway_keepsTheCompleteFiles` with 11 chunk requests instead of 10. It passed 300 plain repetitions. With random delays of up to 60 ms on the test network's thread, 50 of 160 failed.

**Cause.** In the six traces that were read, the killed replica's request for the seventh file was still queued when the test healed the links. It was then delivered and counted. No complete file was transferred again, so the replica was right.

**Fix.** The test lets the network drop the queued requests before it heals the links. Two of 160 repetitions then still failed: an election during the writes had committed unacknowledged values, so the snapshot had 13 files. The test now expects exactly one request for each file that exists. With the same delays, all 160 repetitions pass.
