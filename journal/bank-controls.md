# Approvals, limits and the life of an account

## Where the controls are enforced

| Option | Why not |
|---|---|
| On the gateway, from its copy of the policy | A top-up would need the wallet's profile in the gateway's read, a balance limit would not be atomic, and a gateway of 0.7.0 would bypass all of it |
| A setting that a gateway sends to every shard | A shard that is down, added or restored would miss it |
| Part of the policy, which each leader copies to its shard along with the expiry margin (chosen) | An update waits up to 4 s for the shards, so that the caller's next request meets it |

A wallet's profile, sales block and closure are one row. A resident account caches them as a code in six spare bits of its status byte, and a shard without
such rows skips even that. Only a limit on daily loads costs a top-up a row. It covers any 24 hours, which needs no time zone: replicas on different JDKs could disagree about one.

The daily limit first counted whole ceilings. But a phone merges its unspent money into each load, so 40 and then 5 counted as 85, and a kept amount used up the limit in two top-ups.
Now an unload is taken off the latest loads, and a phone whose merge is refused asks for the added amount alone. Deducting the escrow in advance would have needed no change of phones,
but one that never unloads could then exceed the limit.

No limit is checked when a payment settles. The limit on one payment is written into the allowance, which is what a seller checks.

## The second person

The first design counted the same request from another name as its approval, which would have suited imports. But two instances of a core system that fail over
would approve each other. So an approval is its own request. The shard holds the transaction inside `applyOnce`, so a repetition, a rejection and an approval are ordered by one log.
The approval is stored before the transaction is sent again: if the gateway then crashes, any repetition applies it.

The threshold itself is different: two operators' equal requests raise it, because no core system repeats a policy update under another name. The first is a cluster document.

## Closing

A ledger command that swept "the balance" would sweep another amount when it is repeated after a restore, because repetitions come in any order. The sweep is therefore
an ordinary withdrawal of an amount that the gateway has read, and needs no rule of its own in approvals, the audit or a restore. "Closed and empty" is not stored either, since a
sale that was accepted offline can arrive at any time.

Two more rules come from the order of repetitions. In a recovery period a deposit above a limit stays open instead of being refused, because the withdrawal that made room
may come later. And a closure that is applied in that period refuses no credit until its end.

## Erasure

Deleting the registration would let a repeated import register the customer again and credit her opening balance twice, and would answer a repeated deposit with `not_found`.
So the row stays under a digest of the reference. The archive is immutable, which is why a name is in no event.
A restore can keep an erasure and lose its step on the registration's shard. The repetition no longer knows the reference, so it scans that shard's registrations, 512 to an entry.

## The block on sales

A sale is offline, so only the seller's phone can refuse it. Withholding the payee certificate would not help, as the phone has one, and a deny list of payees would
need a change of every payer's phone. The block inverts the version of the wallet's identity, so it needs no field in a datagram, and a phone fetches it like a new name.

## Timing

All figures are rough: a busy machine, and 3 shared cores.

**A top-up's apply,** in CPU time of the apply thread, with one ledger on RocksDB, 300,000 wallets in random order, and the second and third load of each, in three alternating runs:

| Wallets | us |
|---|---|
| Without controls | 7.1 to 9.0 |
| Each with a profile that limits balance, escrow and payment | 7.8 to 8.9 |
| With a daily limit too: first version, which read its row twice and used Jackson | 35 to 38 |
| The same with one read and plain bytes | 22 to 25 |

So a daily limit costs about 15 us on each of three replicas, which is some 5% of the servers' CPU for a phone that tops up. The rest is presumably the row's read. Keeping the loads in the resident
account would remove that, but would widen every account of every bank by 16 bytes.

**Commands,** once each, on a million wallets with one node of 3 shards and one gateway. Each includes 2 to 3 s for the command's start.

| Command | Time |
|---|---|
| `import-profiles`, a million rows | 40 s |
| `import-deposits` of 100,000 rows that are held | 13 s |
| `approvals list` and `approve` of those | 6.5 and 10 s |
| `policy`, `rename`, `block-sales`, `close`, `erase` | 2.4 to 3.6 s |
| `erase` of a wallet with 100,000 reasons | 2.8 s |

## Not done

Nothing forces RocksDB or the log to drop an erased row's old versions. A deadline would need four changes: a full compaction that survives a restart, the release of older audit snapshots, which pin
those versions, log segments that end by age and are not reused, and the same for archive segments. Its cost in a storm is unmeasured.
