# A restore that does not depend on order

After a restore, phones and the bank's systems repeat what was lost. In 0.5.0 the balances depended on who came first, and the replay
itself could stop early without an error. The options below were compared by counterexample; only the chosen ones were built.

## The replay

A refund waited until a search of its payer's allowances found the payment. The search read one page of 10,000 allowances, and found
nothing once the allowance had retired. The payer's shard then waited for the refund's transfer, and the deadlock passed for the end of the
log. A rule of "60 s ahead means applied" had been meant to cover retirement, but a deadlocked shard never gets that far ahead.

Every condition must be monotonic: true once its cause is applied, however far that shard runs on. "The serial is decided or retired" is.
A refund without an id names no serial, so for a payer with any retired allowance it no longer waits. At worst it precedes its payment's repeated upload.

Two checks catch the next mistake of this kind: a cycle of waits is an error, and so is a result older than the follower reported. The second
allows 5 s, because a follower of 0.5.0 reported its own clock. It also catches a deleted base after a gap, and an `--until` inside a gap.

## Writes whose cause is missing

| Option | Verdict |
|---|---|
| Fix the order in the runbook | Phones come over days, and a withdrawal can depend on any of them. |
| The sender marks a repeated write | Existing programs send no mark, and the default must be right. Phones do mark refunds, to be safe after the recovery period. |
| Let a repeated debit overdraw | A new write looks the same, and a negative balance breaks an invariant. |
| The shard applies a waiting write when a credit arrives | It adds work to every credit, and applies a mistyped new withdrawal without anybody looking. |
| Reserve the amount of a waiting write | One mistyped withdrawal would block the wallet for a week. |
| **Store no refusal, list the write, and let its sender or the operator send it again** | Every refusal already passes through one command for each kind of write. |

The answer is 503, because to existing programs every 4xx is final, and the write may still be applied. The cost: for a week, a new withdrawal
without funds gets no final answer unless the operator cancels it. A customer can also load returned money before the withdrawal that it
had funded is applied; that withdrawal then stays listed.

`--cover-shortfall` was order-dependent too: run before the payer's deposit was repeated, it gave the bank's money away. Refusing it for a week
would keep sellers waiting. The covered amount is now an open withdrawal, which any later run collects.

## Claims and rejections

Ranking claims is not enough, because the operator can pay an accomplice before the receipt arrives. Claims without a receipt are therefore held during the grace period.

The obvious way to bring back a lost double spend is to upload it again. If its phone comes first, it then settles, and the payment with the
receipt is rejected. So a phone hands back the old rejection, and the shard decides the payment only once that can move no money. If
somebody uploads it all the same, the displaced receipt becomes a claim on the bank. A compensation and a claim are paid on different shards, so a
compensation first marks the payment on its payer's shard.

## What the model test found

`RestoreModelTest` uses the old cluster as its model, so it needs no second implementation of the rules. Its first run failed on both seeds, for two causes:

- A device's statement lacked the payouts of claims, because their records named no device. A till never saw such a sale as paid, and
  never repeated or made its refunds. The record's padding now holds the request id.
- A refund waited on the phone for its claim to be paid. With a frozen payer that was a difference that no list showed. Phones now send it at once.

A later run with an outdated `offline` left advances open although every total was right: a repeated unload had got `unknown_payee`, so its money stayed in
escrow. An unload with a receipt is now filed like any payment, and the test checks unloads apart from the totals.

Reading found more: a receipt that arrived after its claim was filed was ignored by both phone and shard; key replacements, devices and deposits by
reference were refused for good before their registration; and caps divided a guarantee between payees by order, hence `max_amount`.

Letting an enrolment skip lost key versions was built and removed before it was committed. A public gateway sends that command, and could have
raised a version to the maximum, beyond any replacement.

## Cursors

Feed positions were reused. A cursor from the lost period was refused only until the new feed had grown past it, and then skipped events without an error.

| Option | Verdict |
|---|---|
| An epoch in the cursor | Clients of 0.5.0 parse only digits and hyphens. |
| An epoch in the high digits of each component | A loader that builds its cursor from stored positions has no epoch, and one that deduplicates by position drops new events. |
| Count the restores, and start each at a multiple of 10^12 | The counter is restored too, so two restores of one backup collide. |
| **Continue at the serial floor, and refuse the positions in between** | Exact, and a cursor that has passed nothing lost stays valid. |

The archive stays dense; `FeedPositions` translates at the ledger's boundary. A cursor is the last record's position plus one, not the next record's
position, or a shard that was empty at the restore would seem truncated. The cost: positions have 16 digits, and one gap for each restore.

## Status changes

A status change has a reference and no version, so the last to arrive won, and a repeated activation could lift a later freeze. No rule can
recover the order from such requests: "freeze, activate" and "activate, freeze" leave the same two.

| Option | Verdict |
|---|---|
| A version, as for keys | Requests that were logged under 0.5.0 have none. |
| The sender's clock in every request | A slow clock would make a new freeze obsolete. |
| **The time of the first answer, in the repetition** | Every release has returned it. Two log entries can share a time, so a wallet's changes now get increasing ones. |
| **Without that time, the strictest applies and the other is held** | Safe, equal in every order, and listed. For a week, an existing program's new activation after a new freeze needs approval too. |

A rejection's time does not reach the shard, so fraud that comes back counts as later than every repeated activation.

## Refunds of revoked keys

The first version refused them, because a stolen till could have queued refunds for `claims pay --all`. The bank does not sign its answer to a
refund, so nothing tells a lost one from an invented one. They are now held: listed, and paid only by id. A held refund has its own id and quota, so
a thief can neither block the owner's repetition nor change an entry under review.

## Left as it is

- A device that was enrolled and revoked after the backup cannot report refunds: its key is no different from a stranger's.
- A lost shard that neither `offline` nor `--shards` names starts at position 0 when it is added again. A recovery override reuses positions too.
- Snapshot epochs are reused. Nodes keep four, so only an export that continues across a restore could notice.
