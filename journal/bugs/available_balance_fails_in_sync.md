# A sync never got its available balance while a shard was down

`available_balance_fails_in_sync`. An independent model, testing recorded histories, got `unavailable` for 16 of 16 sections.

**Cause.** The read waited 1 s for the failed shard, and the section only 0.7 s or 1 s for the read.

**Fix.** In a sync it waits 0.35 s.

**Tests.** `LedgerClientTest.readBalance_shardDownAndShortTimeout_overtakesEarlierRead`. The script failed before and passes now.

**Cost.** A slow shard makes that balance a lower bound sooner.
