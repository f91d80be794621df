# A carrier discarded packets that it scanned before a revocation

`qr_order_drops_packets`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** A carrier with a revoked receipt scanned the codes of `relay export --qr` in the order 2, 3, 1, and took no packet. The seller
kept it.

**Cause.** `QrBundles` put revocations in parts of their own, and the old verdict refused the packet. A restore's epoch had the same effect.

**Fix.** Each part with packets repeats the latest epoch and the four latest revocations of signing keys, as the web wallet's codes do. A
relay keeps a verdict for a day, so only a fifth revocation within that day could matter.

**Test.** `QrBundlesTest.splitBundle_revocationsAndRestore_*` failed without the fix. The reproduction passed in one run.

**Cost.** After a restore or a second revocation, a code holds one packet instead of two.
