# Account events in the feed

## Problem

A double spend blocked its wallet, but the feed and the alerts showed neither. Nor did the feed have registrations, or the bank's own references.
Readers of 0.7.0 rely on two things that new events threaten: positions are consecutive, and the Java client and the gateway refuse an unknown type.

## Options

| Option | Why not |
|---|---|
| Filter the new types out unless a reader asks for them | The gaps look like lost events to a reader that checks positions, as the audit does |
| Show them to old readers as a `deposit` or `escrow_release` of 0 | A ledger's feed would hold invented events, by default and for ever |
| A second sequence with its own cursor | Retention, consumers, `cursor_lost` and snapshots would each exist twice, and a registration would not precede its first deposit |
| One sequence, and a setting on each shard (chosen) | An upgraded bank must take one step |

The setting is off on a shard that reaches entry format 6 from format 3 to 5, or with wallets, and otherwise on. So nothing changes for an existing bank's
readers, or for its old gateways during the upgrade, and a new bank needs no step. It is on the shard, not in the policy, because a shard finds a double spend without a gateway.
An added shard copies shard 0's. A shard that a restore creates empty with `--shards` does not: repeat the command after such a restore.

Account events have their own posting list, so statements, and with them all phones, never see one. A double spend has an event only if it
gets a proof. Beyond the cap on proofs its copies cannot be told apart, and anyone with the packet could fill the archive.

Two places took a feed that is not empty for a ledger that has held money: the lock on the currency, and the restore's confirmation of it.
A registration would have fixed the currency. Both now ask for a deposit.

## References

The payer's shard does not know the payee's reference, and a record has no room for it, so the gateway looks both up for each page.
A row read takes the ledger's lock, so the API does that only on request, and an existing consumer costs what it did.

## The alert

It compares the time of a shard's latest fraud with the present. A counter's increase would fire again at each restart, when a replica's value
goes from 0 back to its total.
