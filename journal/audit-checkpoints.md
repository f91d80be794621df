# A full audit that continues, and a merchant's total

## The audit

**Decision:** an audit that passes saves its state, and the next reads a random sample of the verified events again.

It replayed every retained event on one stream, at 11,000 a second, which is 10 days for 10 billion. It now reads each shard on its own stream, one page ahead, and verifies signatures on all cores.

| To check that verified events are unchanged | Verdict |
|---|---|
| Read all again, without signatures | Not built. It is still linear in the history. |
| A hash chain in the ledger, or the segments' checksums through the API | Not built. Either is the nodes' own claim about bytes that nobody reads, and their scrubbers already check those. |
| **Hash blocks of 1,000 events, and read a random sample again** | It needs nothing from the servers, and they cannot predict it. One changed block is found only with the probability of being drawn; a change of any balance is always found. |

The first version drew the sample at each run, so repeating an audit that had found a changed block usually passed. The checkpoint now fixes the order, and only an audit that passes replaces it.

| To match a new refund with an old payment | Verdict |
|---|---|
| Ask the ledger | Not built. A compensation names only the payment's id, which has no index. |
| **Keep each audit's file of 40 bytes a payment, and scan them newest first** | It stops once all are found. A new compensation has no payment, so it reads all files. |

Three shards on one node, with the gateway and the audit on the same four cores of a busy machine. One run each. `offpay audit` alone takes 2.5 s.

| Seconds | 31,000 earlier events | 312,000 |
|---|--:|--:|
| `--complete` | 5.4 | 16.6 |
| `--full` after 10,600 more | 4.9 | 6.2 |

A complete audit thus takes about 40 us an event here. A continued one is linear in the new events and the wallets; its sample has reached its 100,000 events at the larger size.
These sizes are small because the payments must be signed. The live allowances are still heap objects in the audit, which was not measured with millions of them.

## A merchant's total

**Decision:** for each block of 8,192 records, the ledger stores the count and sum of the sales of each wallet with at least 16.

A total read the statement, at 16,500 rows a second. A row for each payee and day would cost a write for every payee, and fix the day's time zone. With blocks, an append adds two numbers to a list, and any period needs
single records only at its two ends. The row lists the positions of the wallet's other events, so that refunds and fees are classified in one place, on the gateway.

| `GET /v1/bank/wallets/{wallet}/totals` for a day, three calls | 687,000 sales | 6.9 million |
|---|--:|--:|
| ms | 23 to 26 | 82 to 237 |

It is linear in the blocks of the period, and in the wallet's events other than sales, of which this run had one. A payee below the threshold, or a block from before entry format 6, is read record by record.
`bank day report` still reads the whole feed of its day.
