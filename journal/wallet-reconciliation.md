# Making the phones agree with the bank

## Problem

A payer uploads every payment whose decline he has not scanned, and the bank settles it. The seller of 0.4.0 stored only what she
accepted. So a declined customer paid twice, and her history showed 11.50 when the bank had paid her 29.00.

## Declines

| Option | Result |
|---|---|
| The payer uploads only acknowledged payments | Rejected: a sale is lost with the seller's phone whenever the optional third scan is skipped. |
| The seller uploads a veto | Rejected: it races with the payment, which must settle once delivered. |
| The seller stores the decline, and refunds it if it settles | Chosen. The ledger needs only refund ids. |

The refund is safe only if a decision is final, so the payee looks up the payment id before any other check. 0.4.0 compared
request ids first, and would sign `request_mismatch` for a payment that it had accepted.

A payment that is already on the statement skips the offline checks. Otherwise a customer who got goods after the seller saw the
money could show a reply with a damaged allowance, and be refunded.

## Facts in place of a state

With one stored state, the order of events lost information: a statement entry read while a payment was pending was forgotten if
the decline was scanned next, and the cursor had moved on. A record now stores the decision, the verdict, the statement entry and
the refunded amount separately, and derives its state. Dropping a verdict under a revoked key became one assignment.

`ReconciliationPropertyTest` with 40 seeds of 200 steps ended with 336 sales, 32 sales that the bank rejected, 330 declines that
settled, 77 that did not, 176 unscanned payments and 88 returned ones. CI runs 20 seeds.

## A retry after a background success

The answer of a write that a synchronization completed is kept for the caller's retry. The first version refused to overwrite a
kept answer, to protect it from automatic refunds. That was wrong: a load that first resumed an older refund then lost its own
answer, and its retry locked the money twice. Only automatic refunds are now exempt from being kept.

## Currency

A new field in the request would make it unreadable for 0.4.0 payers, and a refresh does not help a seller who stays offline. Three
bytes of the signed request id now name the currency, which leaves 56 random bits for each device.

## Clock

A corrected clock cannot be told from elapsed time without a monotonic clock, and neither a browser nor a command has one across
restarts. The wallet takes the earlier plausible reading. The cost: a clock that stays wrong by E makes the estimate early by E
once the phone has been offline for longer than E. An honest payer's own clock still keeps him from using an expired allowance.

## Weak links

0.4.0 began with 256 packets (83 kB). The relay halved that after a failure, but each run of the command forgot it. Storing the
size would have fixed only the command. Starting at 16 and doubling needs no state, and costs four requests for 200 packets in
place of one.
