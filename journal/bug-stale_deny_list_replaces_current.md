# A relay's outdated deny list overrode a synchronization

`stale_deny_list_replaces_current`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A seller who had synchronized after an activation declined that payer after one contact.

**Cause.** A list keeps its date while its content is unchanged, so any different list from the meantime looked newer.

**Fix.** The wallet stores the bank's time whenever a status has its checksum, and takes no older list from a peer. Its relay still forwards
that list, which is the newest that some phones can get.

**Test.** `DenyListStoreTest.addDenyList_issuedBeforeLatestSynchronization_isIgnored` failed before the fix.

**Cost.** One optional cell. A list that another gateway issued just before the synchronization arrives only with the next list or
synchronization.
