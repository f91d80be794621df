# A load's retry was recognized only by its arguments and an hour

`load_repeats_after_an_hour`. Found by an independent model, reading the manual and journal of 0.6.0.
Another found `load_after_unload_reports_loaded`, testing the wallet command of 0.7.0 before its release.

**Symptom.** A load that a synchronization had completed was applied again if it was repeated over an hour later, or after a kill
between the call and its output. Within the hour, the library took a deliberate equal load for the retry and did not say so, and the
command printed "Loaded" even if that allowance was empty.

**Cause.** Arguments cannot tell a retry from a second load. The wallet guessed by the time, and ended the write before its caller
had shown the result.

**Fix.** The wallet no longer guesses.

- A caller can name a load with a reference. Its row is kept for ever, without the tickets. The transaction that stores a new load checks
  the reference again: an independent model, testing this fix, found that concurrent commands loaded twice (`concurrent_reference_loads_twice`).
- A load or refund without a name lasts until a callback has presented its result. The command prints in that callback, and checks that
  the output was written. Every later match is reported as a repetition, with what the phone can spend now.
- `loadAllowance(request)` cannot report one, because it returns only the allowance. It throws `ALREADY_LOADED` if the phone no longer has the
  amount. If it has, the call returns the earlier allowance, as programs for 0.6.0 expect of a retry.
- A load that an enrolment or a restored store drops, or whose sequence is stale, has an unknown outcome. Its retry says so once.
- A load that a restore of the ledger has lost is forgotten, or its retry would take effect zero times. The first version did that
  only when it received a new list of allowances. An independent model, testing this fix, found `lost_load_remembered_after_enrolment`: a phone
  whose key the bank has lost empties its list first, and then gets none. A load now also checks against an unchanged list.
- The web wallet shows a load's result until it is dismissed. In a restored database, a sent load overwrote the serial counter with 0,
  and a queued one was sent again. The counter now wins, and a sequence at the bank that is ahead of the database's stops a queued load.

Rejected: keeping the match for ever without reporting it, which answers next week's load with an expired allowance; and an exit code
of 1 for every repetition, after which a retry loop would load twice. It is 1 only without a reference, if the phone no longer has the amount.

**Test.** The load scenarios of `phone/wallet-scenarios.txt`, `OnlineWalletTest`, and `synchronizeWallet_databaseRestored*` in
`online.test.js`. The reproduction waits 61 minutes, so it was rerun with the stored answer dated back instead: an escrow of 2000 before, and 1000 now.

**Cost.** A new type of stored write and a new table, which 0.6.0 cannot read. An app that never retries a failed load gets one
`ALREADY_LOADED`, or the earlier allowance, at its next equal load.
