# A cloned or wholly restored wallet spends twice

`cloned_wallet_spends_twice`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** Two offline sellers accept one serial. The second is rejected at the bank, and the payer is blocked.

**Why it stays open.** Each seller sees exactly the messages of an execution in which the other sale never happened, so any seller who
accepts honest payments accepts this one. Likewise a store that is restored with its counter equals one that never paid. Only
tamper-resistant hardware separates these cases. A store without its counter could refuse to pay, but that would lock the money of every
wallet that moved to another machine or has no counter. The bank's highest decided serial would catch a few more restores after a
synchronization; it needs a new sync message, and was not attempted. [A counter that is ahead](bug-declined_payment_hides_store_restore.md)
is handled.

**Test.** The expected failure `cloned_wallet_spends_twice` in `tools/known-issues`.
