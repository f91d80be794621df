# WebKitGTK was sometimes "too old", and refused 1 in 256 private keys

`webkit_refuses_curve25519_keys`. Found by CI, in which `WebWalletEnginesTest` once saw no "Scan" button after an offline reload.

**Symptom.** A page load showed only "This browser is too old to verify payments". A loop of enrolments and offline reloads showed it once in 40 browsers with 7 page loads each.

**Wrong guess.** The failure had come under heavy load and just after the connection closed, so we suspected the service worker's cache. Neither load nor the cache was involved.

**Cause.** The check of the browser generated an Ed25519 and an X25519 key. In WebKitGTK 2.50.6, 14 and 7 of 1,500 such calls threw `OperationError`.
We then ran each curve operation of the wallet on keys, signatures and results with a zero first or last byte. One more failed, 45 times of 45: the import of an X25519
private key whose first byte is 0. The wallet imports a random one for each request and reply, and for each packet without a ticket. P-256 passed 1,000 of 1,000 random rounds.

**Fix.** The check imports fixed keys. Before an import, the wallet sets the private key's lowest bit, which X25519 clears, so no result changes.

**Test.** `WebWalletScreensTest.start_keyGenerationFails_*` in Chromium, and the key of zero bytes in `WebWalletEnginesTest`, in WebKitGTK. Both failed before the fix.

**Cost.** None.
