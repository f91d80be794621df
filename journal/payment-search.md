# Finding a payment for a support desk

**Problem.** A caller knows the shop and a short id. The console searched only the payer's statement, by the whole id, so a payee's
id and every rejected double spend gave "no recorded payment". A wallet's page also needed every shard, for its statement.

| Option | Cost | Result |
|---|---|---|
| An index by payment id | One more random write for each payment, on the main job | Not built |
| The client reads the payee's statement | Every record of a busy merchant as JSON, with a name look-up | Not built |
| The node filters the wallet's records by id prefix | One SHA-256 for each record, at most 16,384 a page, off the apply thread | Chosen |

The choice follows from these costs; none was timed. The same filter returns the refunds and compensations, which carry the id.

Double spends are not in the archive, only in the payer's evidence rows. For a payee the gateway pages through all evidence, which
grows with fraud and not with payments.

A search has a deadline and skips unreachable shards, so it has three results: found, absent, and "cannot tell". Statements gained
`consistency=available` for that.

The reason for a block cannot be derived from the evidence, because the bank may have reactivated the wallet and blocked it again.
The ledger stores one row with the latest cause.

**Stale data.** The page replaced its state only when a response arrived, with a timeout of 60 s. It now computes the age of its data
every second. The chart subtracted consecutive readings, and so lost the interval around a reading that lacked a shard; it now
subtracts the last value that each shard and gateway reported.

**The token** moved from `sessionStorage` to `localStorage`, which new tabs share. Both are scoped to the port, unlike a cookie, and the
token is useless once the process ends.
