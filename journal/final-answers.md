# One answer for each write

## Problem

Release 0.4.0 stored successes, and the shard's refusals of a wallet's latest write. Everything else was decided again by each attempt.
A withdrawal that waited on a paused gateway was applied after its retry had got 422. A refund got 422 and then 200 across its
payment's settlement, 200 and then 422 across its retirement, and was paid twice across a key replacement.

Reading every write endpoint found the same fault in deposits to an unregistered reference, allowances that the policy refused,
compensation claims, the expiry of enrolment codes, and retries of policy updates and key replacements after a later change. A
delayed audit result could also replace a later one and clear its alert.

## Options

| Option | Outcome |
|---|---|
| A deadline that the gateway adds | Not built. A paused gateway reads the request only when it resumes, so the deadline would be fresh |
| The shard stores its own refusals, with a flag on the attempt after the outbox flush | Not built. It misses what gateways decide from the policy or another shard, which is most of the cases |
| The gateway sends the refusal to the shard, which stores it unless an answer exists | Chosen. One rule for all causes, and a lost race returns the success. A refusal costs one more log command, a success none |

Resolving a deposit's wallet reference became a command, because "unknown" must be stored. Batches of 10,000 deposits, sent alternately
to one gateway of each release on the same three nodes, on a busy 32-core machine:

| Gateway | Milliseconds per batch |
|---|---|
| 0.4.0 | 441, 354, 295, 307, 435 |
| 0.5.0 | 381, 327, 229, 372, 484 |

## Bounds

An operator's refused write costs one row, as its success would have. A wallet can make refused refunds for free, so those are in a ring
of 4,096 for each wallet. Expiry by age was the first idea, but bounds nothing at an unbounded rate. A slot is reused only after a day, far
beyond a signature's 10 minutes; until then the wallet gets 429 instead of a refusal that could not be kept.

## What it costs users

A refused reference is used up. For compensation the key was the payment, so an empty guarantee wallet would have barred a victim
for good: claims got their own reference. For the same reason, a policy update that must wait for an upgrade gets 503, not 422.

A refund without an id is matched across a key replacement by sequence and body. A new phone whose first write is the same refund as
the old phone's only write is then taken for a retry. Sending it again corrects that, which is not true of paying twice.

Feed consumers' `PUT` and `DELETE` have no idempotency key and were left as they are.

## Upgrade

New rows appear only after the first log entry of format 3. The rules follow the highest format applied, not the current entry's,
because a new leader can write an older one until it has applied its log. A refund's id lies in the padding of its archive record: a new
record type would have made every 0.4.0 gateway fail on that page of a statement.

A 0.4.0 cluster was upgraded one server at a time, with an unload, refunds, a refused withdrawal and key replacements after each step.
Each shard's three replicas had equal digests at every step. The unload was an overspend until the third node was upgraded. An old
gateway repeated a refusal that a new one had stored; its own refusals stay repeatable until it is upgraded.

## Consumers, future key versions and unknown wallets

A delayed `DELETE` of a feed consumer could remove its successor, after which retention deletes unread events. A delayed `PUT` could
register a removed one, after which the disks fill. A generation number in each request would protect only the clients that send it.
Using each name once, as with devices, protects all of them and changes no request.

Storing every refusal of a key replacement would be wrong. A removal has no key, so the refused request is identical to the one that
must later lock out a stolen phone. Only refusals with a key are stored.

A wrong guess: that wallet ids are consecutive, so a mistyped id would soon be a stranger's. They are hashes of the reference. An
unknown id comes to exist when an interrupted or lost registration is repeated, and the test does that.
