# Checking a history

## Reads

A read of the hot payee races with thousands of payments, so a search for a linearization is out of the question, and the design
does not promise one. Instead each movement of money has an interval, from its first send to its first receipt. It is added to two
difference arrays over the wallet's reads: those that started after it ended, and those that ended after it began. That gives both
bounds in one pass, with memory proportional to the reads. Returned escrow is a movement whose interval never ends.

Reads of uniformly drawn wallets would almost never race with anything among 400,000 payers. So each read asks for the payer or payee
of an upload of the last 500 ms.

`HistoryCheckerTest` shows that every check can fail: it gives a correct sequential bank one defect at a time.

## Hang-ups

Uploading a hung-up payment again would settle it, and hide a gateway that had dropped it. So the ledger is read first. But a client
that hung up never sees a refusal, and a gateway that dies may not have saved the packet. Excusing every hang-up in a run with faults
would have switched the check off where it matters most. A hang-up is excused only if its own gateway failed or refused something
within 3 s.

## Several generators

| Option | Problem |
|---|---|
| Separate payees for each generator | No cross-clock check is needed, but there is no longer one payee with 35% of all credits. |
| Trust the machines' clocks | An unknown skew makes the order checks unsound, and clock skew is one of the faults under test. |
| A coordinator process | Another port to open and secure. |
| **Count time from one commit in the cluster** | Chosen. Each generator bounds that instant between two of its own requests. |

Only the last was built. With three generators on a busy shared 32-core machine, the margin was 55 ms. A read of a payee that is stale
by less than the margin goes unnoticed; reads of payers are checked on one clock, with no margin. The allowance for drift adds 1 ms to the
margin for each second of the run, so short runs check payees more sharply than long ones.

## A mistake

At first, a snapshot or final read that never got an answer ended the run with an exception, and the history and the servers' logs were
lost in exactly the runs that needed them. Such a failure is now a violation like any other.
