# The deny list stayed under a revoked key

`deny_list_stays_under_revoked_key`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** While a shard was down, a seller discarded the list and accepted a frozen payer.

**Cause.** Only a complete read signed a list.

**Fix.** The gateway keeps the entries, and signs them again when its key changes.

**Test.** `DenyListsTest.readUpdate_keyChanged*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** The ids stay in memory.
