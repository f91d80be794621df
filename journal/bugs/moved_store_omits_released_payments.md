# A store restored without its counter omitted the purchases of a released allowance

`moved_store_omits_released_payments`. What remained of `restored_store_omits_released_payments`, found by a model while fixing that.

**Symptom.** A Java store is copied, loads and pays, and the copy is restored on another machine after that allowance's release. After a
synchronization its sent total was 0.00, and the bank had settled 7.00. `statement` showed the payment, and no money was affected.

**Cause.** The statement's version did not follow the wallet's own payments, a released allowance is in no status, and the counter was gone.

**Fix.** The shard adds the number of the wallet's released serials to the statement's version. The version is opaque, so this also reaches
both wallets of 0.6.0, and devices without any counter. It is part of a query, and changes no row or log entry. A read whenever the counter is missing was
considered: it needs a counter from enrolment on, and misses a store that is restored with its counter or never had one.

**Test.** `AllowancesTest.readSyncState_allowanceIssuedSpentAndReleased_*` failed without the fix. The reproduction with real processes failed before and passes.

**Cost.** After the nodes' upgrade, each phone whose wallet has a released allowance reads its statement from its cursor once, over HTTPS. Later
releases cost nothing more, because a phone that held the allowance already read the statement then.
