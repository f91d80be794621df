# Sellers ignored the deny list of a restored bank

`restore_freezes_deny_list`. Found by an independent model, testing the wallets against a restore on other machines.

**Symptom.** After two synchronizations, a seller declined an active payer and accepted a frozen one, for as long as the old cluster had run after its backup.

**Cause.** A list's date is the shards' confirmed time, which a restored cluster resumes at the backup's value. Wallets and relays keep the list with the latest date.

**Fix.** Both wallets and the relay order lists first by the restore epoch of their signing key. A list of the old cluster stays in force until one of the new arrives, and is no longer taken from peers.
The Java wallet also forgets the date that an old gateway had confirmed. Dropping the old list at the epoch was rejected: an offline seller would then accept every blocked payer.

At first, relays compared dates before they had exchanged keys, so a seller without the epoch got the new list only in a second contact (`restored_deny_list_needs_second_contact`, from another model).
The initiator now compares after the responder's keys, and sends its own list if the responder lacked keys. In `DenyListExchangeTest` only one side knows the epoch, which failed before.
That repair no longer requested the newer list of a responder that lacked only a rotated key (`rotated_key_blocks_newer_deny_list`, from a third model). Now both lists travel; `*ResponderWithoutTheLatestKey_*` failed before.

**Test.** `*RestoredBankWithAnEarlierDate_*` in `DenyListStoreTest`, `DenyListExchangeTest` and `restored-database.test.js` failed without the fix.

**Cost.** A phone that knows the epoch and has no list takes none from the old cluster. Phones of 0.6.0 still need `offpay confirm-time`.
