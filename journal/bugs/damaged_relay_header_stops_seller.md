# A damaged header of the relay's file stopped a seller

`damaged_relay_header_stops_seller`. Found by an independent model, testing the wallet command.

**Symptom.** After one flipped bit in the first 8 bytes of `relay/records`, `accept` and `sync` failed for good, although the wallet's store
was intact.

**Cause.** Damage to a record ended the log, but damage to the header was taken for a foreign file.

**Fix.** The header is rewritten if the file is shorter than it, if it is zero or has an odd version, or if a checksummed record follows a
wrong magic number. Replacing every unknown file was rejected: a mistaken path could name the wallet's store. That error now says that a
damaged relay store may be deleted.

**Test.** Two cases of `PersistenceTest` failed without the fix. The reproduction passed in one run.
