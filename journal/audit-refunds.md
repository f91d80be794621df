# Checking refunds in the full audit

**Problem.** After the feed, the audit read the statement of each refunded payer in turn. Each read asks every shard. The feed has
all these payments, but shards are replayed in no common order and refunds are known only at the end.

| Option | Requests | Space for each payment |
|---|---|---|
| Statements, concurrently | Still one for each payer, competing with settlement | None |
| A second pass over the feed | The whole feed again, which retention can overtake | None |
| All payments in memory | None | Tens of bytes of heap: too much for a billion |
| All payments in a temporary file, scanned once (chosen) | None | 40 bytes of disk |

Only the chosen option was built. It also checks refunds against the payments whose signatures the audit verified, and so can check
that no settled payment was compensated as well.

Wall time of `offpay audit --full`, alternately, on 3 nodes and 2 gateways with 20,000 payments and 2,000 refunds to 2,000 payers. The
cluster was idle, on a 32-core host that other work oversubscribed:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| One statement for each payer | 70.1 s | 22.2 s | 22.4 s |
| Temporary file | 5.0 s | 4.4 s | 4.0 s |
