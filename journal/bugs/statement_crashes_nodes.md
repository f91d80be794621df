# Statements exhausted a node

`statement_crashes_nodes`, `statement_scan_starves_node`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** `statement?limit=1` of a payer with millions of unloads occupied the scan threads or the heap.

**Cause.** Each page built a tree of all the payer's serials.

**Fix.** Payments with serials from 16,384 on are also in the payer's posting list. A page streams only the lower serials, into a set of the
page's size.

**Attempts and alternatives.** Posting every payment would double the posting entries of the settlement path. Pruning by allowance fails,
because 1,024 live allowances can overlap.

**Test.** `StatementScanTest.readPage_payerWithManyPayments_*`. Reproduction with real processes: both failed on 0.6.0 and pass now.

**Cost and limits.** Entry format 5. One more posting for high serials, which after a restore are all new ones; not measured. Allowances
from before the upgrade are still streamed, in bounded memory, until their retention ends.
