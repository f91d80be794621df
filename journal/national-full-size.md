# The national storm at full size

## Questions

One machine runs an eighth of the storm on three nodes, so it cannot answer these:

1. Do the benchmark's set-up and final check take at most 6 minutes with 36 million wallets and 96 generator cores? That is only [predicted](national-benchmark.md#set-up-and-checks).
2. With [verification on the leaders](verify-once.md), do 216 cores serve 25,000 phones a second, and what limits them when a site is lost and returns? Fan-out to 30 shards and
   the cost of a real network appear only at this size.

The smallest cluster that answers them is the target's: 216 server cores and 96 for the generators.
