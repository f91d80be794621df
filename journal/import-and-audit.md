# Bulk import and the full audit

All figures are single runs on a shared 32-core machine, with 3 nodes and 2 gateways.

## Importing 6 million wallets

The target is 2 minutes. The file has a name and an opening balance in each row, so it makes 12 million commands.

| Version | Load average | Wall time | CPU of one node's apply threads |
|---|---|---|---|
| First | 26 to 49 | 216 s | 400 s |
| Trial: whole-file Bloom filters outside the block cache for rows; batches spread over gateways | 68 to 103 | 160 s | 194 s |

The guess was that JSON and the gateway would dominate. They did not: the gateway's workers used 33 s of CPU. In a profile of the
apply threads, 614 of 616 native samples were in `RocksDB.get`. A new funded wallet makes four lookups that miss (reference, id,
deposit reference, account), and the trial changed how the filters that answer them are stored.

Spreading the batches changes no work on nodes. By itself it halved the busiest gateway's single RPC thread, from 85 s to 44 s.
The validation pass costs 26 s before anything is sent. It stays, because a malformed file must change nothing.

Bugs found by rewriting sample files as spreadsheets and people do:

- An unclosed quote made the CSV library return the rest of the file as one cell. In an ignored column that would drop rows silently.
- A line of text below the rows was registered as a wallet.
- Decomposed accents changed a name, and in a reference would have made a second funded wallet. Cells are now normalized to NFC.

## Auditing a truncated feed

Escrow can always be recomputed, because an unretired allowance pins its events. Balances need a starting point.

| Option | Verdict |
|---|---|
| Opening balance = closing balance minus the retained changes | Cannot fail |
| Also require that it is not negative | Wrong: shards truncate separately, so the feed's start is not a consistent cut |
| An earlier export as the baseline | Chosen. Without one the audit starts from its own first snapshot, and says so |

The replay keeps one number per wallet, recomputed minus reported, and drops it at zero. Refunds are matched afterwards from
their payers' statements, so payments are not held in memory.

- The first version read the snapshot's rows before the feed. Exporting 6.4 million rows took 70 s, in which retention could
  delete the feed's start. The replay now begins first.
- A healthy cluster failed its audit because a follower had not applied the cut yet. A retry in the gateway (8fc527a) was removed
  (1693a30) once nodes waited for the cut themselves.
- 10.3 million events took 161 s. They came from the settlement-tier benchmark, whose signatures are random bytes. The audit
  counted 10,191,597 violations, exactly the number of payments.
