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

## Left as it is

Feed positions are reused, and a cursor has no epoch, so a consumer that resumes from its own old cursor skips events without an error. A refund
that only a revoked device knows is not listed: accepting it would let a stolen till queue refunds for the operator to apply.
