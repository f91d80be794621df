# A carrier discards packets that it scans before a revocation

`qr_order_drops_packets`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** A carrier with a revoked receipt scanned the codes of `relay export --qr` in the order 2, 3, 1, and took no packet. The seller
keeps it.

**Cause.** `QrBundles` puts revocations in parts of their own, and the old verdict refuses the packet.

**Why it stays open.** Not attempted yet. The web wallet repeats them in each code.

**Test.** The expected failure `qr_order_drops_packets` in `tools/known-issues`.
