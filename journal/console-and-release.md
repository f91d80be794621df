# Console, audit results and format fixtures

## Where the last audit lives

The console and the mismatch alert both need the result of `offpay audit`, which ran on some operator's machine and only printed it.

| Option | Why not, or why |
|---|---|
| The console takes its own snapshots | Each one scans every row, and nodes keep only four cuts, so an open page could evict the cut of a running export. |
| A gauge on the gateway that served the snapshot | A restart clears the alert, and it never sees what `--full` found. |
| The audit stores its result in a cluster document | Chosen. Gateways already poll documents, and the result survives restarts. The cost: an auditor can now write this one record. |

Only the last was built. It keeps one result for each scope, or an hourly check of the totals would clear a failed full audit.

## Fixtures that keep working

- Bank keys last 2 years and TLS certificates 3. The generator dates the bank's keys 45 years ahead, which works because the
  first key is used even before its start. The test reissues certificates from the fixture's authority. Neither needed a switch in
  production code.
- A small cluster takes its first Raft snapshot after 10 minutes. The generator restores its own backup instead, which gives a
  snapshot at index 1, and then writes the same kinds of events again into the log.
- The test changes ports in the configuration as text. Rewriting the files with the codec would test the new format, not the old.
- A run with every clock 30 years ahead failed: the test expected a relay to deliver the carried payment, but relays drop other
  people's packets with age. It now settles from the seller's store.

## A bug that the generator found

Its refund of 40 got `insufficient_funds` right after receipts for 120. The [independent check](independent-check.md) found the same
bug and describes it. `FreshCreditTest` failed before the fix, c83cad9.

## Release

Skipping `install` does not keep `deploy` out of the local Maven repository: it still writes metadata there. The release build and the
example check therefore use their own local repository, with the usual one as a read-only tail.
