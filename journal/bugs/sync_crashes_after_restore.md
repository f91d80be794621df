# One unscanned payment stopped a seller's synchronization

`sync_crashes_after_restore`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** After a restore every `wallet sync` failed with `wallet table 20 has no row`.

**Cause.** Storing a rejection required a usage row that only a scanned payment has. The transaction rolled back all verdicts of the batch.
The same payment was also sealed with the deadline 0, so relays dropped it, and listed as due in 1970.

**Fix.** A missing row means no usage. Nothing had been stored, so affected wallets recover at their next synchronization. In both wallets
an unknown deadline is sealed as the expiry of the sealing key; the command lists it as unknown. Every other required row is written with
the row that refers to it. The seller still has no evidence to claim an unscanned payment; its payer files that claim.

**Test.** The shared scenario "an unscanned payment under a lost allowance does not stop the synchronization" failed in Java before the fix,
and passed in the web wallet. The reproduction now passes.

**Cost.** None.
