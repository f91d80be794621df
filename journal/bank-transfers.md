# Transfers and chargebacks

## Problem

A bank could move money between two wallets only as a withdrawal and a deposit. That is not atomic, and a chargeback made so did not count
against the payment: the merchant could still refund it, and the customer got 200 for a payment of 100.

## Decisions

**One entry on the debited wallet's shard.** The credit goes through the outbox, as a refund's does, so snapshots, balance reads and restores
needed no new protocol. Two-phase commit would only add the right to refuse on the recipient's shard, and a recipient refuses nothing.

**The command carries the epoch of the recipient's shard.** A bank can register a wallet and pay into it within milliseconds. If the recipient's
shard had cut a snapshot before the registration and the sender's had not, the export would lack a row for money in transit. The read that
proves the registration therefore returns the epoch too. Flushing an outbox, as refunds do, would not help: an empty one sends nothing.

**Free text is in a row, not in the archive.** A record has 245 bytes, and a reference, narrative, actor and reason can need 1,400.

| Option | Why not |
|---|---|
| Continuation records | They would take feed positions, which consumers check for gaps |
| Longer records | Every payment would pay for them, and the archive's format would change |
| A row keyed by wallet and archive index (chosen) | It costs one row read for each refund or transfer in a page, and none for a payment |

A row can also be deleted, which the erasure of personal data will need. The node appends it to the record in a reply, where gateways of 0.7.0 ignore it.

**Actor and reason are no part of a write's identity.** A colleague must be able to repeat a request that timed out. The recipient and the
narrative are, and are stored as digests for both ways of naming the recipient.

**A chargeback is stored as a refund.** The cap, the devices' posting lists, the payment search, the audit and both released wallets then count it unchanged.
The first design also shared the refund's answer row, so that a phone's repetition after a restore and the bank's would be one write. But the
merchant chooses refund ids: she could store a refusal under the id of a foreseeable dispute reference, and refusals of refunds are evicted.
So a chargeback has the wallet's external reference as its key. Phones repeat only refunds whose serial they have seen, so a phone's statement omits
the serial of a chargeback. Omitting the id instead would have kept a lost chargeback in the payer's total, because a phone rolls refunds back by id.

**Phones see a transfer as a deposit or withdrawal.** The released Java wallet refuses a page with an unknown type, which would stop its
synchronization for good. An entry has its own `balance_change`, so the sums hold, and no negotiation is needed. The bank's feed has the new type
only once the bank makes a transfer, so it chooses when its loaders must know it.

**No overdraft.** A negative balance would break the invariant of `Account` and every phone's arithmetic. The bank funds a shortfall with a
transfer from its own wallet, which leaves the debt on that statement.
