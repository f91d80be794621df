# A damaged record of a restore passed verification

`damaged_restore_record_passes_verify` was found by an independent model, testing the fixes of restores. With one flipped bit in the backup's `restores.json`,
`verify` passed. The next restore continued at serials above 2^53, so a load got 500 and locked its escrow.

**Cause.** The file had no checksum, and a restore continues above any floor in it.

**Fix.** It has a CRC-32C, in the backup and in `offline`. `verify` and the restore fail on a mismatch, and name the other copy.

**Test.** `RestoreHistoryTest.readFrom_changedDigit_fails` failed with the check disabled. The reproduction was reported to fail before, and passes.

**Cost.** An optional field in a file that no earlier release has.
