# Open: one shard's outage fails every strong balance

`shard_outage_fails_strong_reads`. Known from [the design of receipts](../receipt-timing.md).

A receipt is issued when the payer's shard commits. An unreachable shard may therefore hold a receipted credit for any wallet, and the
other shards have the same state whether it does or not. Any strong answer could be wrong, so refusing is correct. The alternative makes
every receipt wait for the payee's shard, and fails payments instead. `consistency=available` gives a lower bound.
